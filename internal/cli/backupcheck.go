package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/words"
)

// How many missing files a message names.
const maxNamedFiles = 10

type backupCheckCmd struct {
	Backup string `arg:"" help:"An id, or \"latest\"."`
	Show   string `enum:"summary,missing,newer" default:"summary" commandLineOnly:"" help:"summary; or one path a line: missing, or newer."`
	vaultFlags
	connectFlags
}

func (*backupCheckCmd) Help() string {
	return "It changes nothing. It fails if the backup is damaged, or names a file that is absent or has another size."
}

func (c *backupCheckCmd) Run(ctx context.Context, out *console) error {
	return c.with(ctx, c.connectFlags, func(vault backups) error { return c.check(ctx, out, vault) })
}

func (c *backupCheckCmd) check(ctx context.Context, out *console, vault backups) error {
	in, survey, err := surveyBackup(ctx, vault, c.Backup)
	if err != nil {
		return err
	}
	switch c.Show {
	case "missing":
		for _, path := range survey.Missing {
			fmt.Fprintln(out.stdout, words.Printable(path))
		}
	case "newer":
		for _, object := range survey.Unknown {
			fmt.Fprintln(out.stdout, object.Path)
		}
		return nil
	default:
		printSurvey(out, in, survey)
	}
	return missingFiles(survey)
}

func surveyBackup(ctx context.Context, vault backups, name string) (backup.Info, *backup.Survey, error) {
	in, err := vault.find(ctx, name)
	if err != nil {
		return in, nil, err
	}
	survey, err := vault.Survey(ctx, in)
	return in, survey, err
}

func printSurvey(out *console, in backup.Info, s *backup.Survey) {
	fmt.Fprintf(out.stdout, "Backup %s has %s, with %s in %s. Files missing from the store: %s.\n",
		in.ID, words.Plural(s.Tables, "table"), words.Plural(s.Rows, "row"), words.Plural(s.Files, "file"), words.Count(len(s.Missing)))
	var bytes uint64
	for _, object := range s.Unknown {
		bytes += uint64(object.Bytes)
	}
	if len(s.Unknown) > 0 {
		fmt.Fprintf(out.stdout, "Objects newer than the backup, or unknown to it: %s (%s).\n"+
			"To list them: tamp backup check %s --show newer\n", words.Count(len(s.Unknown)), byteSize(bytes), in.ID)
	}
}

func missingFiles(s *backup.Survey) error {
	if len(s.Missing) == 0 {
		return nil
	}
	return fmt.Errorf("the store lacks %s that the backup names, or has another size, such as:\n  %s",
		words.Plural(len(s.Missing), "file"), strings.Join(s.Missing[:min(len(s.Missing), maxNamedFiles)], "\n  "))
}

// Package cli holds the commands of tamp, one file for each group.
//
// A command is a struct of flags, listed in commands, with a method Run(context.Context, *console) error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	_ "github.com/quarrystone/tamp/internal/heap/threadstack" // So that threads do not fill a limit on data.
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type commands struct {
	FlagsFile string `anyBytes:"" placeholder:"FILE" help:"Read flags from lines of NAME=VALUE. The command line wins, then TAMP_* variables, then this file."`

	Demo demoCmd `cmd:"" group:"Try it" help:"Drain a backfill on a throwaway cluster, kill its leader, and check every row."`
	Up   upCmd   `cmd:"" group:"Try it" help:"Run a store, three coordinators and workers on this machine, until Ctrl-C."`

	Table tableCmd `cmd:"" group:"Data" help:"Create, inspect, change, repair and drop tables."`
	Put   putCmd   `cmd:"" group:"Data" help:"Add rows from JSON Lines or CSV, or Parquet files, to a table in one transaction."`
	Scan  scanCmd  `cmd:"" group:"Data" help:"Print a table's rows."`
	Files filesCmd `cmd:"" group:"Data" help:"List a table's files."`

	Import   importCmd   `cmd:"" group:"Move in or out" help:"Add existing objects to tables, from a manifest."`
	Export   exportCmd   `cmd:"" group:"Move in or out" help:"Print a manifest of tables and their files."`
	Unneeded unneededCmd `cmd:"" group:"Move in or out" help:"List imported objects that are no longer needed, or let Tamp delete them."`

	Status     statusCmd     `cmd:"" group:"Operate" help:"Show the members and the backlog, or why a table is not merging."`
	Credential credentialCmd `cmd:"" group:"Operate" help:"Create, list and revoke clients' credentials."`
	Jobs       jobsCmd       `cmd:"" group:"Operate" help:"List, cancel and retry merge jobs."`
	Build      buildCmd      `cmd:"" group:"Operate" help:"Block or unblock a build of the worker."`
	Pause      pauseCmd      `cmd:"" group:"Operate" help:"Pause merging or deleting, for some tables or all."`
	Resume     resumeCmd     `cmd:"" group:"Operate" help:"Resume merging or deleting, for some tables or all."`
	Verify     verifyCmd     `cmd:"" group:"Operate" help:"Compare the catalog with the store, and name what is missing, damaged or unknown."`
	Config     configCmd     `cmd:"" group:"Operate" help:"Show or change the cluster's settings."`
	Backup     backupCmd     `cmd:"" group:"Operate" help:"Make, list, check and delete backups of the catalog."`
	Recover    recoverCmd    `cmd:"" group:"Operate" help:"Find what has been lost, show a plan to get the cluster back, and carry it out."`
	Takeover   takeoverCmd   `cmd:"" group:"Operate" help:"Make this cluster the one that goes on with its store, after a copy or a loss."`
	Salvage    salvageCmd    `cmd:"" group:"Operate" help:"Commit the rows that a takeover left out, or remove the uploads of earlier epochs."`
	Clone      cloneCmd      `cmd:"" group:"Operate" help:"Make a copy of the cluster for a rehearsal, which shares its files and cannot harm it."`
	Balancer   balancerCmd   `cmd:"" group:"Operate" help:"Show what the balancer is doing, or pause it."`
	Upgrade    upgradeCmd    `cmd:"" group:"Operate" help:"Show where a rolling upgrade stands, or finish it."`
	Node       nodeCmd       `cmd:"" group:"Operate" help:"Add, remove or act on coordinators."`

	Secure  secureCmd  `cmd:"" group:"Deploy" help:"Make the keys and the root credential of a secured cluster."`
	Server  serverCmd  `cmd:"" group:"Deploy" help:"Run a coordinator."`
	Init    initCmd    `cmd:"" group:"Deploy" help:"Make a cluster of empty coordinators."`
	Worker  workerCmd  `cmd:"" group:"Deploy" help:"Run a worker, which merges files."`
	Iceberg icebergCmd `cmd:"" group:"Deploy" help:"Serve tables to SQL engines, as an Iceberg REST catalog."`
	Store   storeCmd   `cmd:"" group:"Deploy" help:"Serve a local folder as an S3 object store."`
	Version versionCmd `cmd:"" group:"Deploy" help:"Print the version."`
}

// console is where a command reads and writes.
type console struct {
	stdin          io.Reader
	stdout, stderr io.Writer
}

// usageError is a mistake in the command line, as against a failure of the command.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Main runs the command in os.Args, and exits: with 1 if it failed, 2 if it was mistyped and 130 if it was interrupted.
func Main() {
	if local.IsChild() {
		local.ExitWithParent()
	}
	// Signals stay caught to the end, since "go run" and impatient people send more than one.
	ctx, _ := signal.NotifyContext(context.Background(), stopSignals()...)
	err := Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	switch {
	case err == nil:
		os.Exit(0)
	case ctx.Err() != nil:
		fmt.Fprintln(os.Stderr, "tamp: interrupted:", printableLines(err.Error()))
		os.Exit(130)
	}
	fmt.Fprintln(os.Stderr, "tamp:", printableLines(err.Error()))
	if errors.As(err, &usageError{}) {
		os.Exit(2)
	}
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED) {
		os.Exit(3) // A script that knows that it is replaying goes on.
	}
	os.Exit(1)
}

// Run runs one command. The arguments leave out the program's name.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) error {
	helped := false
	parser, err := kong.New(&commands{}, append(valueMappers(),
		kong.Name("tamp"),
		kong.Description("Tamp hands merge jobs to compaction workers and commits their results. Start with \"tamp demo\"."),
		kong.Writers(stdout, stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 120}),
		kong.Exit(func(int) { helped = true }),
		kong.Vars{"cluster": defaultCluster, "listen": defaultListen, "firstPort": fmt.Sprint(firstPort)},
		kong.WithBeforeResolve(func(parsed *kong.Context, path *kong.Path) error {
			if path.App == nil { // The hook runs for every word of the command line.
				return nil
			}
			return addFlagSources(parsed, stderr)
		}),
		kong.BindFor(ctx),
		kong.Bind(&console{stdin: stdin, stdout: stdout, stderr: stderr}),
	)...)
	if err != nil {
		return err
	}
	if len(args) == 0 || args[0] == "help" {
		args = append(args[min(1, len(args)):len(args):len(args)], "--help")
	}
	parsed, err := parser.Parse(args)
	if helped {
		return nil
	}
	if err == nil {
		err = checkRepeats(parsed)
	}
	if err != nil {
		removeGuardIn(args)
	}
	if parseErr, ok := errors.AsType[*kong.ParseError](err); ok {
		command := "tamp"
		if node := parseErr.Context.Selected(); node != nil {
			command = strings.TrimSpace("tamp " + commandName(node))
		}
		return usagef("%w\nSee \"%s --help\".", err, command)
	}
	if err != nil {
		return err
	}
	return parsed.Run()
}

func commandName(node *kong.Node) string {
	if node.Parent == nil {
		return ""
	}
	return strings.TrimSpace(commandName(node.Parent) + " " + node.Name)
}

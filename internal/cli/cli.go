// Package cli holds the commands of tamp, one file for each group.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/alecthomas/kong"

	"github.com/quarrystone/tamp/internal/local"
)

// Main runs the command in os.Args, and exits.
func Main() {
	if local.IsChild() {
		local.ExitWithParent()
	}
	if err := Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr); err != nil {
		fmt.Fprintln(os.Stderr, "tamp:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// Run runs one command. The arguments leave out the program's name.
func Run(_ context.Context, args []string, _ io.Reader, stdout, stderr io.Writer) error {
	parser, err := kong.New(&struct{}{}, kong.Name("tamp"), kong.Writers(stdout, stderr))
	if err != nil {
		return err
	}
	_, err = parser.Parse(args)
	return err
}

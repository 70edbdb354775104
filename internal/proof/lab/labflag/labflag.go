// Package labflag reads the command line of each of the lab's commands.
package labflag

import (
	"errors"
	"flag"
	"fmt"
	"io"
)

// Parse returns the names of the flags that were given. Help goes to out, with about at its top.
// It refuses --cluster together with any of shaping, the flags that apply only to a cluster that the lab starts.
func Parse(f *flag.FlagSet, args []string, about string, shaping []string, out io.Writer) (given map[string]bool, err error) {
	f.SetOutput(io.Discard)
	if err := f.Parse(args); errors.Is(err, flag.ErrHelp) {
		fmt.Fprintf(out, "Usage: %s [flags]\n\n%s\n\n", f.Name(), about)
		f.SetOutput(out)
		f.PrintDefaults()
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w; see %s --help", err, f.Name())
	}
	if f.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q; see %s --help", f.Arg(0), f.Name())
	}
	given = map[string]bool{}
	f.Visit(func(f *flag.Flag) { given[f.Name] = true })
	for _, name := range shaping {
		if given[name] && f.Lookup("cluster").Value.String() != "" {
			return nil, fmt.Errorf("--%s shapes a new cluster, but --cluster names a running one; drop one of them", name)
		}
	}
	return given, nil
}

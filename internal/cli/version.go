package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
)

// release is set by scripts/release, through the linker.
var release string

// version names this build, here and in the status of nodes and jobs. Without a release's name it
// is the module's version, which the Go command derives from the commit.
func version() string {
	var module string
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "(devel)" {
		module = info.Main.Version
	}
	return cmp.Or(release, module, "devel")
}

type versionCmd struct{ jsonFlag }

func (c *versionCmd) Run(_ context.Context, out *console) error {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	if c.JSON {
		return printJSON(out.stdout, map[string]string{"version": version(), "go": runtime.Version(), "platform": platform})
	}
	fmt.Fprintf(out.stdout, "tamp %s (%s, %s)\n", version(), runtime.Version(), platform)
	return nil
}

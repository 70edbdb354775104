// Command tamp is the coordinator, the store, the worker and the command line, in one program.
package main

import "github.com/quarrystone/tamp/internal/cli"

func main() { cli.Main() }

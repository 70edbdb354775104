package tamp

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A panic exits with 2, SIGHUP with 0, and a full disk with 1 at every start. systemd must restart after each.
func TestSystemdRestartsEveryServiceWhateverEndedIt(t *testing.T) {
	units, err := filepath.Glob("deploy/systemd/*.service")
	if err != nil || len(units) == 0 {
		t.Fatal("found no unit", err)
	}
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		head, service, _ := strings.Cut(string(text), "[Service]")
		if !slices.Contains(strings.Fields(head), "StartLimitIntervalSec=0") {
			t.Errorf("%s gives up after a few quick failures", unit)
		}
		if !slices.Contains(strings.Fields(service), "Restart=always") || strings.Contains(service, "RestartPreventExitStatus") {
			t.Errorf("%s does not restart after every exit", unit)
		}
	}
}

package exec

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// ownGroup also ends the program if the worker is killed.
func ownGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// awaitExit leaves the program a zombie, which keeps its id, until reap.
func awaitExit(cmd *exec.Cmd) (reap func() error) {
	for {
		if err := unix.Waitid(unix.P_PID, cmd.Process.Pid, &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil); !errors.Is(err, unix.EINTR) {
			return cmd.Wait
		}
	}
}

// groupRuns reports whether any process of a group has yet to exit. Zombies do not count, since
// in a container there may be nothing that reaps them.
func groupRuns(group int) bool {
	processes, _ := os.ReadDir("/proc")
	for _, process := range processes {
		id, _ := strconv.Atoi(process.Name()) // Any other name gives 0, which is the worker.
		if its, _ := syscall.Getpgid(id); its != group {
			continue
		}
		stat, _ := os.ReadFile(filepath.Join("/proc", process.Name(), "stat")) // The process may be gone by now.
		// The name, in brackets, is followed by the state.
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) > 0 && string(fields[0]) != "Z" {
			return true
		}
	}
	return false
}

package local

import "syscall"

const memoryDir = "/dev/shm"

// A group of its own keeps the terminal's Ctrl-C from the child, so that the parent picks the order of stopping.
// The parent-death signal ends even a paused child.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

package local

import "syscall"

// Linux lets a listener share a port with a socket that is only bound, if both set SO_REUSEADDR.
const canHoldPorts = true

const memoryDir = "/dev/shm"

// A group of its own keeps the terminal's Ctrl-C from the child, so that the parent picks the order of stopping.
// The parent-death signal ends even a paused child.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

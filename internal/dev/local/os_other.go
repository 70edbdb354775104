//go:build !linux

package local

import "syscall"

// Nodes keep no sync marker here, so nothing is written to it.
const memoryDir = "/tmp"

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

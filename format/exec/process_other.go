//go:build !linux

package exec

import "syscall"

func ownGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func groupRuns(group int) bool { return syscall.Kill(-group, 0) == nil }

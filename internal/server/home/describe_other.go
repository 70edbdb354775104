//go:build !linux

package home

import "time"

func describe(path string) (text string, made time.Time) { return inodeOf(path), time.Time{} }

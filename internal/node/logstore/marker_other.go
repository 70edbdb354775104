//go:build !linux

package logstore

import "errors"

func findMarkerHome(string) (dir string, bootID []byte, err error) {
	return "", nil, errors.New("memory-backed storage can be verified only on Linux")
}

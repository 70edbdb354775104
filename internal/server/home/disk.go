package home

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// blockDevices is where Linux describes each disk, by its numbers.
var blockDevices = "/sys/dev/block"

// diskOf returns the name that a file's disk gives itself, or "". It stays the same when the disk moves to another machine.
func diskOf(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	device := uint64(stat.Dev) //nolint:unconvert,nolintlint // Its type depends on the system.
	folder := fmt.Sprintf("%s/%d:%d/", blockDevices, unix.Major(device), unix.Minor(device))
	// The folder is a link, and a partition's target lies inside its disk's.
	if _, err := os.Stat(folder + "partition"); err == nil {
		folder += "../"
	}
	// These are for the device mapper, virtio, NVMe and SCSI.
	for _, file := range []string{"dm/uuid", "serial", "device/serial", "device/wwid"} {
		if name, _ := os.ReadFile(folder + file); strings.TrimSpace(string(name)) != "" {
			return strings.TrimSpace(string(name))
		}
	}
	return ""
}

package home

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// blockDevices is where Linux describes each disk, by its numbers.
var blockDevices = "/sys/dev/block"

// nameFiles are those in which a device may name itself, best first. They are for the device mapper, an NVMe namespace,
// virtio and SCSI. The last names an NVMe controller, which many disks of a cloud have alike.
var nameFiles = []string{"dm/uuid", "wwid", "serial", "device/wwid", "device/serial"}

// disksOf describes the device that has a file, and each that this is made of, since a logical volume keeps its name
// in a snapshot. It returns the best name of each, which stays the same on another machine, and all their names.
func disksOf(path string) (best, all []string) {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return nil, nil
	}
	device := uint64(stat.Dev) //nolint:unconvert,nolintlint // Its type depends on the system.
	links := []string{fmt.Sprintf("%s/%d:%d", blockDevices, unix.Major(device), unix.Minor(device))}
	for i := 0; i < len(links); i++ {
		folder, err := filepath.EvalSymlinks(links[i])
		if err != nil {
			continue
		}
		if _, err := os.Stat(filepath.Join(folder, "partition")); err == nil {
			folder = filepath.Dir(folder)
		}
		if names := namesIn(folder); len(names) > 0 {
			best, all = append(best, names[0]), append(all, names...)
		}
		parts, _ := os.ReadDir(filepath.Join(folder, "slaves")) // A plain disk may have no such folder.
		for _, part := range parts {
			links = append(links, filepath.Join(folder, "slaves", part.Name()))
		}
	}
	return best, all
}

func namesIn(folder string) (names []string) {
	for _, file := range nameFiles {
		text, _ := os.ReadFile(filepath.Join(folder, file))
		if name := strings.TrimSpace(string(text)); name != "" {
			names = append(names, name)
		}
	}
	return names
}

package exec

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"
)

var errStray = errors.New("it exited and left a process running")

// awaitGroup gives the helpers of a program that has exited, such as those of a shell's <(...), a moment to end too.
func awaitGroup(group int) error {
	for deadline := time.Now().Add(strayWait); groupRuns(group); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errStray
		}
	}
	return nil
}

// folderState sums up a folder's files, so that a later change to any of them shows.
func folderState(folder *os.Root) string {
	var state strings.Builder
	entries, _ := fs.ReadDir(folder.FS(), ".") // An output that cannot be read is reported when it is uploaded.
	for _, entry := range entries {
		if info, err := folder.Lstat(entry.Name()); err == nil {
			fmt.Fprintln(&state, entry.Name(), info.Size(), info.ModTime().UnixNano())
		}
	}
	return state.String()
}

func checkUnchanged(folder *os.Root, atExit string) error {
	if folderState(folder) != atExit {
		return errors.New("the merger's outputs changed after it exited; it must wait for whatever writes them")
	}
	return nil
}

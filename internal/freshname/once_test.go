package freshname

import (
	"fmt"
	"testing"
)

func TestAPathIsWrittenOnceOnlyIfEveryWriteWasAnswered(t *testing.T) {
	paths := map[string][]bool{"never": {}, "answered": {true}, "repeated after doubt": {false, true}, "overwritten in doubt": {true, false}}
	for path, writes := range paths {
		for _, answered := range writes {
			NoteWrite(path, answered)
		}
	}
	for i := range rememberedWrites {
		NoteWrite(fmt.Sprint(i), true)
	}
	for path := range paths {
		if got := IsWrittenOnce(path); got != (path == "answered") {
			t.Errorf("%s: %t", path, got)
		}
	}
}

package samples

import (
	"slices"
	"strconv"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheCheckNoticesEachWayInWhichAMergeCanGoWrong(t *testing.T) {
	for fault, plant := range map[string]func(files [][]sample) [][]sample{
		"":                func(files [][]sample) [][]sample { return files },
		"a lost row":      func(files [][]sample) [][]sample { return [][]sample{files[0], files[1], files[2][:len(files[2])-1]} },
		"a repeated run":  func(files [][]sample) [][]sample { return append(files, files[2]) },
		"a changed value": func(files [][]sample) [][]sample { files[2][7].value++; return files },
		"rows out of order": func(files [][]sample) [][]sample {
			slices.Reverse(files[1])
			return files
		},
		"a correction that loses": func(files [][]sample) [][]sample { return [][]sample{files[1], files[0], files[2]} },
	} {
		for _, order := range []string{TimeFirst, SeriesFirst} {
			c := NewCell(Kind{Parquet, order, NewestWins}, 1, 10_000, 0.01)
			files := plant([][]sample{c.nextFile(), c.nextFile(), c.nextFile()})
			var runs []*tampv1.Run
			for i := range files {
				runs = append(runs, &tampv1.Run{Files: []*tampv1.File{{Path: strconv.Itoa(i)}}})
			}
			_, err := c.Check(runs, func(file *tampv1.File) ([]byte, error) {
				i, _ := strconv.Atoi(file.GetPath())
				return c.encodeParquet(files[i])
			})
			if (err == nil) != (fault == "") {
				t.Errorf("sorted by %s, with the fault %q, the check gave %v", order, fault, err)
			}
		}
	}
}

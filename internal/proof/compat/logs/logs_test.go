package logs

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestAReleasesLogsReplayToItsStatesAndAnswers(t *testing.T) {
	for archive, hasAnswers := range map[string]bool{"level3.tar.zst": false, "level4.tar.zst": true, "level5.tar.zst": true} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			var fields Fields
			var log []byte
			logs, answered, failed := 0, 0, 0
			eachFile(t, archive, func(name string, data []byte) {
				var err error
				switch {
				case name == FieldsFile:
					fields = DecodeFields(data)
				case strings.HasSuffix(name, AnswersSuffix):
					answered++
					err = compareAnswers(log, fields, data)
				default:
					log, logs = data, logs+1
					_, err = Follow(log)
				}
				if err != nil {
					if failed++; failed <= 3 {
						t.Errorf("%s: %v", name, err)
					}
				}
			})
			if failed > 0 || logs == 0 || hasAnswers && answered != logs {
				t.Errorf("%d files differ, of %d logs and %d lists of answers", failed, logs, answered)
			}
		})
	}
}

func compareAnswers(log []byte, fields Fields, recorded []byte) error {
	answers, err := Lead(log, fields)
	if err != nil {
		return err
	}
	return answers.Compare(recorded)
}

func eachFile(t *testing.T, path string, each func(name string, data []byte)) {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	inflated, err := zstd.NewReader(file)
	must(t, err)
	defer inflated.Close()
	for archive := tar.NewReader(inflated); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		must(t, err)
		data, err := io.ReadAll(archive)
		must(t, err)
		each(header.Name, data)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package parquet_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// keepsBob deletes from a file that pyarrow wrote. It has rows for two users, and three in the dictionary of its column "user".
func keepsBob(t *testing.T, where string) bool {
	data, err := os.ReadFile("testdata/unused-category.parquet")
	if err != nil || !bytes.Contains(data, []byte("bob@")) {
		t.Fatal("the file lacks the third user: ", err)
	}
	tb := newTable("k")
	tb.mustIngest(t, data)
	tb.deleteRows(t, where, "", "")
	if result, err := tb.tryMerge(tb.runs); err != nil {
		t.Fatal(err)
	} else if result.Unchanged {
		return true
	}
	output := tb.merge(t, 1)[0]
	if again, err := tb.tryMerge(tb.runs); err != nil || !again.Unchanged || !bytes.Contains(output, []byte("zoe@")) {
		t.Fatalf("the output lacks a user, or a second deletion gives %v and %v", again, err)
	}
	return bytes.Contains(output, []byte("bob@"))
}

func TestADeletedValueLeavesTheDictionaryOfAFileThatHasNoRowWithIt(t *testing.T) {
	t.Parallel()
	if keepsBob(t, "user = 'bob@example.com'") {
		t.Error("the value is still in the file")
	}
}

func TestKnownBugADeletedRowsValueStaysInAnotherFilesDictionary(t *testing.T) {
	t.Parallel()
	var wrong error
	if keepsBob(t, "k = 3") {
		wrong = errors.New("the dictionary of a column that the deletion does not test keeps the value")
	}
	known.Bug(t, wrong)
}

package parquet_test

import (
	"bytes"
	"os"
	"testing"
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
	for _, where := range []string{"user = 'bob@example.com'", "k = 2"} {
		if keepsBob(t, where) {
			t.Errorf("after a deletion of %s, the value is still in the file", where)
		}
	}
}

func TestADeletionByKeyClearsUnusedCategoriesToo(t *testing.T) {
	t.Parallel()
	data, err := os.ReadFile("testdata/unused-category.parquet")
	if err != nil {
		t.Fatal(err)
	}
	tb := newTable("k")
	tb.mustIngest(t, data)
	tb.deleteRows(t, "", "2", "2")
	if result, err := tb.tryMerge(tb.runs); err != nil || result.Unchanged || bytes.Contains(tb.merge(t, 1)[0], []byte("bob@")) {
		t.Errorf("the value is still in the file, and the merge gave %v", err)
	}
}

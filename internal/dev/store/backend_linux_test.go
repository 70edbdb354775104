package store

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3response"
)

// replayed replays records in a new bucket, on whose disk the given files are.
func replayed(t *testing.T, files []string, records ...record) error {
	t.Chdir(t.TempDir())
	frame := make([]byte, frameHeaderBytes)
	for _, r := range records {
		frame = r.appendTo(frame)
	}
	sealFrame(frame, testMarker)
	for _, path := range append(files, filepath.Join("bucket", posix.MetaTmpDir, segmentName(1, testMarker))) {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, frame, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return replayJournals()
}

func TestAJournalWithANameThatNoFileCanHaveIsReplayed(t *testing.T) {
	long := strings.Repeat("n", 256)
	err := replayed(t, []string{"bucket/a/other"},
		record{kind: deleteRecord, path: "bucket/a/" + long}, record{putRecord, "bucket/b/" + long, []byte("x")}, record{putRecord, "bucket/c", []byte("rows")})
	if got, _ := os.ReadFile("bucket/c"); err != nil || string(got) != "rows" {
		t.Errorf("got %q, %.100v", got, err)
	}
}

func TestReplayKeepsAPutWhoseNameADeleteFreed(t *testing.T) {
	var onDisk, kept []string
	var records []record
	for i := range 20 {
		object, folder := fmt.Sprint("bucket/object", i), fmt.Sprint("bucket/folder", i)
		onDisk, kept = append(onDisk, object, folder+"/x"), append(kept, object+"/x", folder)
	}
	for i := range onDisk {
		records = append(records, record{kind: deleteRecord, path: onDisk[i]}, record{putRecord, kept[i], []byte("rows")})
	}
	if err := replayed(t, onDisk, records...); err != nil {
		t.Fatal(err)
	}
	for _, path := range kept {
		if got, err := os.ReadFile(path); string(got) != "rows" {
			t.Errorf("%s: %v", path, err)
		}
	}
}

// The deleted object is older than the journal, so its delete is neither recorded nor synced.
func TestAPutSurvivesAPowerCutThatUndoesTheDeleteThatFreedItsName(t *testing.T) {
	for old, put := range map[string]string{"a": "a/b", "c": "c/d/e", "f/g": "f", "h/i/j": "h", "k/l": "k/m", "n": "n"} {
		t.Run(old, func(t *testing.T) {
			t.Chdir(t.TempDir())
			b, err := openBackend(".", "bucket", true)
			if err == nil {
				err = ensureBucket(t.Context(), b.Posix, b.bucket, "owner")
			}
			if err == nil {
				b.journal, err = openJournal(filepath.Join(b.bucket, posix.MetaTmpDir))
			}
			if err != nil {
				t.Fatal(err)
			}
			makeOld := func() error {
				return errors.Join(os.MkdirAll(filepath.Dir("bucket/"+old), 0o750), os.WriteFile("bucket/"+old, nil, 0o600))
			}
			synced, realSync := false, syncPath
			t.Cleanup(func() { syncPath = realSync })
			syncPath = func(path string) error {
				synced = synced || path == "bucket"
				return realSync(path)
			}
			err = makeOld()
			_, notRemoved := b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &b.bucket, Key: &old})
			if err := errors.Join(err, notRemoved, b.putSmall("bucket/"+put, describe([]byte("rows")))); err != nil {
				t.Fatal(err)
			}
			// The power fails. Unless the bucket's folder was synced, only the journal has reached the disk.
			if !synced {
				err = errors.Join(os.RemoveAll("bucket/"+old[:1]), makeOld())
			}
			if err := errors.Join(err, replayJournals()); err != nil {
				t.Fatal(err)
			}
			if got, err := os.ReadFile("bucket/" + put); string(got) != "rows" {
				t.Errorf("got %q, %v", got, err)
			}
			if synced && strings.Contains(old, "/") == strings.Contains(put, "/") {
				t.Error("a put that nothing could displace paid for a sync")
			}
		})
	}
}

func TestDeletesAloneAreCheckpointed(t *testing.T) {
	j, err := openJournal(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	j.noteFreed("bucket/a")
	if err := j.checkpoint(); err != nil || j.wasFreed("bucket/a") {
		t.Errorf("a freed name outlasted a checkpoint: %v", err)
	}
}

func TestAnAbortWaitsForACompletion(t *testing.T) {
	t.Chdir(t.TempDir())
	b, err := openBackend(".", "bucket", false)
	if err == nil {
		err = ensureBucket(t.Context(), b.Posix, b.bucket, "owner")
	}
	if err != nil {
		t.Fatal(err)
	}
	u, err := b.CreateMultipartUpload(t.Context(), s3response.CreateMultipartUploadInput{Bucket: &b.bucket, Key: new("a")})
	if err != nil {
		t.Fatal(err)
	}
	parts, turn, _ := b.takeTurn(&u.Bucket, &u.Key, &u.UploadId)
	aborted := make(chan error)
	go func() {
		aborted <- b.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: &u.Bucket, Key: &u.Key, UploadId: &u.UploadId})
	}()
	time.Sleep(200 * time.Millisecond) // An abort that does not wait has long ended.
	if _, err := os.Stat(parts); err != nil {
		t.Errorf("the parts went in another call's turn: %v", err)
	}
	turn.Unlock()
	if err := <-aborted; err != nil {
		t.Error(err)
	}
}

func TestASilentSenderLosesItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := net.Pipe()
		if _, err := (&arrivingBody{from: conn, conn: conn, patience: bodySilence}).Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error(err)
		}
	})
}

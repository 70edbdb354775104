package store_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/quarrystone/tamp/internal/dev/store"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

// An upload has all its parts in the store, and is not yet completed.
type upload struct {
	key, id string
	parts   []minio.CompletePart
}

func beginUpload(t *testing.T, c *minio.Core, key string, parts ...[]byte) upload {
	t.Helper()
	id, err := c.NewMultipartUpload(t.Context(), storetest.Bucket, key, minio.PutObjectOptions{})
	if err != nil {
		t.Fatal(err)
	}
	u := upload{key: key, id: id}
	for i, data := range parts {
		part, err := c.PutObjectPart(t.Context(), storetest.Bucket, key, id, i+1, bytes.NewReader(data), int64(len(data)), minio.PutObjectPartOptions{DisableContentSha256: true})
		if err != nil {
			t.Fatal(err)
		}
		u.parts = append(u.parts, minio.CompletePart{PartNumber: i + 1, ETag: part.ETag})
	}
	return u
}

func (u upload) complete(t *testing.T, c *minio.Core) error {
	_, err := c.CompleteMultipartUpload(t.Context(), storetest.Bucket, u.key, u.id, u.parts, minio.PutObjectOptions{})
	return err
}

func TestACompletionThatACrashInterruptedIsDoneAgain(t *testing.T) {
	server := storetest.Start(t)
	u := beginUpload(t, connect(t, server, storetest.SecretKey), "a/b", []byte("rows"))
	server.Kill()
	// This is the first step of a completion.
	folders, _ := filepath.Glob(filepath.Join(server.Dir, storetest.Bucket, ".sgwtmp/multipart/*", u.id))
	if len(folders) != 1 || os.Rename(folders[0], folders[0]+".0123-1.inprogress") != nil {
		t.Fatalf("the upload is in %v", folders)
	}
	c := connect(t, storetest.StartIn(t, server.Dir), storetest.SecretKey)
	for range 2 {
		if err := u.complete(t, c); err != nil {
			t.Fatal(err)
		}
		if err := expect(t.Context(), c, u.key, []byte("rows")); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEveryOverlappingCompletionWaitsForTheObject(t *testing.T) {
	c := connect(t, storetest.Start(t), storetest.SecretKey)
	part := make([]byte, 8<<20)
	u := beginUpload(t, c, "a/b", part, part, part)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			err := u.complete(t, c)
			info, statErr := c.StatObject(t.Context(), storetest.Bucket, u.key, minio.StatObjectOptions{})
			if err != nil || statErr != nil || info.Size != int64(3*len(part)) {
				t.Errorf("the completion gave %v, and then the object had %d bytes: %v", err, info.Size, statErr)
			}
		})
	}
	callers.Wait()
}

func TestAnOlderObjectDoesNotCompleteAnAbortedUpload(t *testing.T) {
	c := connect(t, storetest.Start(t), storetest.SecretKey)
	if err := put(t.Context(), c, "a/b", []byte("old")); err != nil {
		t.Fatal(err)
	}
	u := beginUpload(t, c, "a/b", []byte("new"))
	if err := c.AbortMultipartUpload(t.Context(), storetest.Bucket, u.key, u.id); err != nil {
		t.Fatal(err)
	}
	if err := u.complete(t, c); minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
		t.Errorf("got %v", err)
	}
}

// These are the requests of pyarrow: S3's chunks, with a checksum after them, inside HTTP's chunks.
func TestAChunkedPutGetsOneAnswer(t *testing.T) {
	server := storetest.Start(t)
	conn, err := net.Dial("tcp", strings.TrimPrefix(server.Store.Endpoint, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for i := range 3 {
		body := io.MultiReader(strings.NewReader("5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n"))
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprint(server.Store.Endpoint, "/", storetest.Bucket, "/", i), body)
		for name, value := range map[string]string{
			"Content-Encoding": "aws-chunked", "X-Amz-Content-Sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
			"X-Amz-Decoded-Content-Length": "5", "X-Amz-Trailer": "x-amz-checksum-crc32",
		} {
			request.Header.Set(name, value)
		}
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		if err := signer.SignV4(*request, storetest.AccessKey, storetest.SecretKey, "", store.Region).Write(conn); err != nil {
			t.Fatal(err)
		}
		answer, err := http.ReadResponse(answers, request)
		if err != nil {
			t.Fatal(err)
		}
		text, _ := io.ReadAll(answer.Body)
		_ = answer.Body.Close()
		if answer.StatusCode != http.StatusOK || answer.Close {
			t.Fatalf("request %d got %s: %s", i, answer.Status, text)
		}
	}
}

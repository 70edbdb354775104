package store_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"

	"github.com/quarrystone/tamp/internal/dev/store"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const failingDiskVariable = "TAMP_FAILING_DISK_DIR"

// This turns a copy of the test binary into a store whose syncs all fail once a line comes on standard input.
// Killing a store cannot show a missing sync, since the kernel keeps what was written.
func init() {
	dir := os.Getenv(failingDiskVariable)
	if dir == "" {
		return
	}
	go func() {
		input := bufio.NewReader(os.Stdin)
		if _, err := input.ReadString('\n'); err == nil {
			fmt.Println(failSyncs())
		}
		_, _ = io.Copy(io.Discard, input)
		os.Exit(0)
	}()
	fmt.Fprintln(os.Stderr, store.Run(context.Background(), store.Config{
		Dir: dir, Listen: "127.0.0.1:0", Bucket: storetest.Bucket, AccessKey: storetest.AccessKey, SecretKey: storetest.SecretKey,
		Ready: func(address string) { fmt.Println(address) },
	}))
	os.Exit(1)
}

// failSyncs has the kernel answer every sync of this process with an I/O error.
func failSyncs() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The call's number.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 3},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SYNCFS, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
	}
	runtime.LockOSThread() // The first call is for one thread, which the second then copies to all.
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}

// startOnFailingDisk returns a client of a sound store, and what makes the store's syncs fail.
func startOnFailingDisk(t *testing.T) (c *minio.Core, breakDisk func()) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	self, err := os.Executable()
	check(err)
	cmd := exec.CommandContext(t.Context(), self)
	cmd.Env = append(os.Environ(), failingDiskVariable+"="+t.TempDir())
	stdin, err := cmd.StdinPipe()
	check(err)
	stdout, err := cmd.StdoutPipe()
	check(err)
	check(cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	lines := bufio.NewScanner(stdout)
	if !lines.Scan() {
		t.Fatal("the store did not start")
	}
	return connect(t, &storetest.Server{Store: &tampv1.Store{Endpoint: lines.Text()}}, storetest.SecretKey), func() {
		_, err := fmt.Fprintln(stdin)
		check(err)
		if !lines.Scan() || lines.Text() != "<nil>" {
			t.Fatalf("this kernel cannot make syncs fail, so durability cannot be tested: %s", lines.Text())
		}
	}
}

func TestNoWriteIsAcknowledgedWithoutASync(t *testing.T) {
	c, breakDisk := startOnFailingDisk(t)
	ctx := t.Context()
	upload, err := c.NewMultipartUpload(ctx, storetest.Bucket, "large", minio.PutObjectOptions{})
	if err != nil {
		t.Fatal(err)
	}
	putPart := func(number int) (minio.ObjectPart, error) {
		return c.PutObjectPart(ctx, storetest.Bucket, "large", upload, number, strings.NewReader("part"), 4, minio.PutObjectPartOptions{DisableContentSha256: true})
	}
	part, err := putPart(1)
	if err != nil {
		t.Fatal(err)
	}
	if err := put(ctx, c, "old", []byte("first")); err != nil {
		t.Fatal(err)
	}

	breakDisk()
	answers := map[string]error{"a new object": put(ctx, c, "new", []byte("x")), "an overwrite": put(ctx, c, "old", []byte("second"))}
	_, answers["a part"] = putPart(2)
	_, answers["a copy"] = c.Client.CopyObject(ctx, minio.CopyDestOptions{Bucket: storetest.Bucket, Object: "copy"}, minio.CopySrcOptions{Bucket: storetest.Bucket, Object: "old"})
	for _, attempt := range []string{"a completion", "a repeated completion"} {
		_, answers[attempt] = c.CompleteMultipartUpload(ctx, storetest.Bucket, "large", upload, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, minio.PutObjectOptions{})
	}
	for write, err := range answers {
		if err == nil {
			t.Errorf("%s was acknowledged, although no sync can have worked", write)
		}
	}
	if err := expect(ctx, c, "old", []byte("first")); err != nil {
		t.Errorf("bytes that were not synced took the place of some that were: %v", err)
	}
}

func TestNoWriteThroughTheFrontIsAcknowledgedWithoutASync(t *testing.T) {
	c, breakDisk := startOnFailingDisk(t)
	s := tampClient(t, &tampv1.Store{Endpoint: c.EndpointURL().String(), Bucket: storetest.Bucket})
	write(t, s, "before", []byte("x"))
	breakDisk()
	if err := s.Put(t.Context(), "after", strings.NewReader("x"), 1); err == nil {
		t.Error("it was acknowledged, although no sync can have worked")
	}
}

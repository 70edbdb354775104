package client

import (
	"context"
	"fmt"
	"io"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/packer"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In a table with packs, an ingest keeps its small files in memory, and uploads them only when it commits. By then other ingests
// may be committing too. Uploading as each file is written would pack nothing for a loop that writes 500 tables and then flushes.

// A client's open ingests keep at most this much. Further files are uploaded at once, each as an object of its own.
const maxKeptBytes = 64 << 20

// Locate returns where a listed file's bytes are: in which object, and from which offset. For a file that is not in a pack, that is
// its own path and 0. A program that reads with its own S3 client needs this, and then sets [Config.ReadsPacks].
func Locate(file *tampv1.File) (object string, offset int64) {
	if r, packed := packname.Locate(file.GetPath()); packed {
		return r.Object, r.Offset
	}
	return file.GetPath(), 0
}

// withReadsPacks returns a request that says what the client's program can read.
func (c *Client) withReadsPacks(request *tampv1.ListFilesRequest) *tampv1.ListFilesRequest {
	if c.config.ReadsPacks && request != nil && !request.ReadsPacks {
		request = proto.CloneOf(request)
		request.ReadsPacks = true
	}
	return request
}

// packing is a client's part in it.
type packing struct {
	packer    packer.Packer
	keptBytes atomic.Int64
}

// keptFiles are one ingest's.
type keptFiles struct {
	mu sync.Mutex
	// byPath has each file under every path that its writer may know it by.
	byPath map[string]*keptFile
	// refusals counts the commits whose packed files the cluster would not take. After one, every file goes alone.
	refusals atomic.Int32
	// budgeted is guarded by the lease's mutex.
	budgeted int64
}

type keptFile struct {
	store         freshname.Store
	standIn, name string
	data          []byte
	// path is where the file has been uploaded, if it has. wasSent is set once an upload has begun.
	path    string
	wasSent bool
}

// KeepForPack is for a [worker.Task] that was made with the ingest, and calls it by itself. If a file can wait for a pack, it takes
// the file's bytes, and returns a path that stands in for the real one. The ingest's commit uploads the file, and puts the real path
// in the runs that it is given. If the path is "", the body is unread, and the caller must upload it.
func (in *Ingest) KeepForPack(store interface {
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
}, name string, body io.Reader, size int64,
) (path string, _ error) {
	if in.GetTable().GetPacks() != tampv1.Packs_PACKS_ON || size <= 0 || size > packname.MaxFileBytes || !reflect.ValueOf(store).Comparable() {
		return "", nil
	}
	kept := in.budget(size)
	if kept == nil {
		return "", nil
	}
	// No commit takes such a name, so the stand-in can never be listed.
	f := &keptFile{store: store, standIn: in.Path(packname.Mark + "not-yet-uploaded" + packname.Mark + name), name: name, data: make([]byte, size)}
	if _, err := io.ReadFull(body, f.data); err != nil {
		return "", err
	}
	kept.mu.Lock()
	defer kept.mu.Unlock()
	kept.byPath[f.standIn] = f
	return f.standIn, nil
}

// budget returns nil if the client has no room for more bytes. The lease's end gives them back.
func (l *Lease) budget(size int64) *keptFiles {
	l.mu.Lock()
	defer l.mu.Unlock()
	if total := &l.client.packing.keptBytes; total.Add(size) > maxKeptBytes || l.ended.Load() {
		total.Add(-size)
		return nil
	}
	if l.kept.Load() == nil {
		l.kept.Store(&keptFiles{byPath: map[string]*keptFile{}})
	}
	l.kept.Load().budgeted += size
	return l.kept.Load()
}

// returnBudget needs the lease's mutex.
func (l *Lease) returnBudget() {
	if kept := l.kept.Load(); kept != nil {
		l.client.packing.keptBytes.Add(-kept.budgeted)
	}
}

// A keptUpload is the upload of those of one commit's files that its ingest has kept.
type keptUpload struct {
	in    *Ingest
	runs  []*tampv1.Run
	kept  []*keptFile
	files []*packer.File
	// refusals is the ingest's count when the upload was planned.
	refusals int32
}

// planUpload leaves out the files that an earlier try has uploaded, so that a repeated commit is the same result.
func (in *Ingest) planUpload(runs []*tampv1.Run, alone bool) *keptUpload {
	all := in.kept.Load()
	all.mu.Lock()
	defer all.mu.Unlock()
	u := &keptUpload{in: in, runs: runs, refusals: all.refusals.Load()}
	alone = alone || u.refusals > 0
	for _, run := range runs {
		for _, file := range run.GetFiles() {
			f := all.byPath[file.GetPath()]
			if f == nil || f.path != "" && (!alone || !packname.IsPacked(f.path)) {
				continue
			}
			name := f.name
			if f.wasSent { // That write may still be under way, and two to one name can destroy each other.
				name = strings.TrimPrefix(freshname.Other(in.Path(name)), in.GetPrefix())
			}
			f.wasSent = true
			u.kept, u.files = append(u.kept, f), append(u.files, &packer.File{Store: f.store, Token: in.GetToken(), Prefix: in.GetPrefix(), Name: name, Data: f.data, Alone: alone})
		}
	}
	return u
}

// finish follows the upload, and puts the files' real paths in the runs.
func (u *keptUpload) finish() (err error) {
	all := u.in.kept.Load()
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, f := range u.kept {
		if uploaded := u.files[i]; uploaded.Err != nil {
			err = fmt.Errorf("nothing was committed, since the upload of %s failed: %w", u.in.Path(f.name), uploaded.Err)
		} else {
			f.path, all.byPath[uploaded.Path] = uploaded.Path, f
			u.in.hashes.alias(f.standIn, f.path)
		}
	}
	for _, run := range u.runs {
		for _, file := range run.GetFiles() {
			if f := all.byPath[file.GetPath()]; f != nil && f.path != "" {
				file.Path = f.path
			}
		}
	}
	u.in.Progress()
	return err
}

// wasRefused reports whether the commit that followed the upload must be repeated with plain files.
func (u *keptUpload) wasRefused() bool {
	return u.refusals == 0 && u.in.kept.Load().refusals.Load() > 0
}

func (in *Ingest) notePacksRefused(verdict *tampv1.Verdict) {
	if kept := in.kept.Load(); kept != nil && verdict.GetPacksRefused() {
		kept.refusals.Add(1)
	}
}

// commitKept is commitUploaded for an ingest that has kept files. Only a commit that just adds runs may have packed ones.
func (in *Ingest) commitKept(ctx context.Context, request *tampv1.CommitRequest) (uint64, error) {
	for {
		u := in.planUpload(request.GetRuns(), request.GetReplaces() != "" || request.GetReplace() != nil)
		in.client.packing.packer.Upload(ctx, u.files)
		if err := u.finish(); err != nil {
			return 0, err
		}
		if version, err := in.commitUploaded(ctx, request); !u.wasRefused() {
			return version, err
		}
	}
}

func (p *FlushPart) hasKept(c *Client) bool {
	return p.Ingest != nil && p.Ingest.client == c && p.Ingest.kept.Load() != nil
}

// flushKept is flushUploaded for parts of which some have kept files.
func (c *Client) flushKept(ctx context.Context, parts []FlushPart) error {
	left := make([]*FlushPart, len(parts))
	for i := range parts {
		left[i] = &parts[i]
	}
	c.uploadAndFlush(ctx, left)
	return flushError(parts)
}

// uploadAndFlush commits each part as soon as its own files are stored. It repeats those whose packed files were refused.
func (c *Client) uploadAndFlush(ctx context.Context, parts []*FlushPart) {
	uploads, files := make([]*keptUpload, len(parts)), make([][]*packer.File, len(parts))
	for i, p := range parts {
		if p.hasKept(c) {
			uploads[i] = p.Ingest.planUpload(p.Runs, false)
			files[i] = uploads[i].files
		}
	}
	c.packing.packer.UploadSets(ctx, files, func(stored []int) {
		var ready []FlushPart
		for _, i := range stored {
			if parts[i].Version, parts[i].Err = 0, nil; uploads[i] != nil {
				parts[i].Err = uploads[i].finish()
			}
			if parts[i].Err == nil {
				ready = append(ready, *parts[i])
			}
		}
		_ = c.flushUploaded(ctx, ready) // Each part has its own error.
		var refused []*FlushPart
		for _, i := range stored {
			if parts[i].Err == nil {
				*parts[i], ready = ready[0], ready[1:]
			}
			if uploads[i] != nil && uploads[i].wasRefused() {
				refused = append(refused, parts[i])
			}
		}
		if len(refused) > 0 {
			c.uploadAndFlush(ctx, refused)
		}
	})
}

package compat

import (
	"bytes"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/versity/versitygw/backend/meta"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// Git keeps no extended attributes, so this file has those of the store's folder, by path and name.
const attributesFile = "store-attributes.json"

func TestAnOldStoreFolderServesWhatItDid(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		s3, out := connect(t, oldStore(t, fixture)), ""
		for listed := range s3.Client.ListObjects(t.Context(), storetest.Bucket, minio.ListObjectsOptions{Recursive: true}) {
			must(t, listed.Err)
			body, info, _, err := s3.GetObject(t.Context(), storetest.Bucket, listed.Key, minio.GetObjectOptions{Checksum: true})
			must(t, err)
			size, err := io.Copy(io.Discard, body)
			must(t, err)
			must(t, body.Close())
			out += line("object", listed.Key, size, listed.ETag, info.ContentType, info.ChecksumCRC64NVME, info.UserMetadata)
		}
		expect(t, fixture, "store", out)
	})
}

// A scan checks each file's keys and digest against the manifest, so their encodings are frozen too.
func TestAnOldManifestNamesDataFilesWithTheSameRows(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		store := open(t, oldStore(t, fixture))
		text, err := os.ReadFile(filepath.Join(fixture, "manifest.jsonl"))
		must(t, err)
		tables, err := manifest.Read(bytes.NewReader(text), "tamp", false)
		must(t, err)
		out := ""
		for _, table := range tables {
			var runs []*tampv1.Run
			for _, run := range table.Runs {
				runs = append(runs, run.Decode())
			}
			out += line("table", table.Spec, table.Retention, table.Sequences, runs)
			if table.Spec.Format == parquet.Name {
				err = parquet.Scan(t.Context(), store, table.Spec, runs, func(_ *tampv1.Run, columns map[string]any) error {
					out += line("row", columns)
					return nil
				})
			} else {
				err = format.Scan(t.Context(), store, sstable.Format, table.Spec, runs, func(_ *tampv1.Run, row *format.Row) error {
					out += line("row", struct {
						Key, Value []byte
						Deleted    bool
					}{row.Key, row.Value, row.Deleted})
					return nil
				})
			}
			must(t, err)
		}
		expect(t, fixture, "manifest", out)
	})
}

// oldStore serves a copy of the fixture's store folder.
func oldStore(t *testing.T, fixture string) *tampv1.Store {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join(fixture, "store"))))
	text, err := os.ReadFile(filepath.Join(fixture, attributesFile))
	must(t, err)
	var attributes map[string]map[string][]byte
	must(t, json.Unmarshal(text, &attributes))
	for path, values := range attributes {
		for name, value := range values {
			must(t, meta.XattrMeta{}.StoreAttribute(nil, dir, path, name, value))
		}
	}
	return startStore(t, dir).Store
}

func startStore(t *testing.T, dir string) *storetest.Server {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	return storetest.StartIn(t, dir)
}

func open(t *testing.T, config *tampv1.Store) *s3store.Store {
	store, err := s3store.Open(config)
	must(t, err)
	t.Cleanup(store.Close)
	return store
}

func connect(t *testing.T, config *tampv1.Store) *minio.Core {
	options := &minio.Options{Creds: credentials.NewStaticV4(storetest.AccessKey, storetest.SecretKey, ""), Region: config.Region}
	s3, err := minio.NewCore(strings.TrimPrefix(config.Endpoint, "http://"), options)
	must(t, err)
	return s3
}

func eachFile(t *testing.T, dir string, visit func(path string)) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			visit(path)
		}
		return err
	}))
}

// writeStore keeps the folder of a store that has these objects, some data files, and an upload in parts.
func writeStore(t *testing.T, fixture string, objects map[string][]byte) {
	server := startStore(t, t.TempDir())
	store := open(t, server.Store)
	for path, data := range objects {
		must(t, store.Put(t.Context(), path, bytes.NewReader(data), int64(len(data))))
	}
	writeManifest(t, fixture, store)

	s3, options := connect(t, server.Store), minio.PutObjectOptions{ContentType: "text/plain", UserMetadata: map[string]string{"note": "kept"}}
	upload, err := s3.NewMultipartUpload(t.Context(), storetest.Bucket, "parts", options)
	must(t, err)
	part, err := s3.PutObjectPart(t.Context(), storetest.Bucket, "parts", upload, 1, strings.NewReader("part"), 4, minio.PutObjectPartOptions{})
	must(t, err)
	_, err = s3.CompleteMultipartUpload(t.Context(), storetest.Bucket, "parts", upload, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, options)
	must(t, err)
	server.Kill()

	must(t, os.CopyFS(filepath.Join(fixture, "store"), os.DirFS(server.Dir)))
	attributes := map[string]map[string][]byte{}
	keep := func(path string) {
		names, err := meta.XattrMeta{}.ListAttributes(server.Dir, path)
		must(t, err)
		attributes[path] = map[string][]byte{}
		for _, name := range names {
			attributes[path][name], err = meta.XattrMeta{}.RetrieveAttribute(nil, server.Dir, path, name)
			must(t, err)
		}
	}
	keep(storetest.Bucket)
	eachFile(t, server.Dir, keep)
	text, err := json.MarshalIndent(attributes, "", "\t")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(fixture, attributesFile), append(text, '\n'), 0o600))
}

// writeManifest stores a table of each built-in format, and exports them.
func writeManifest(t *testing.T, fixture string, store worker.Store) {
	var text bytes.Buffer
	w := manifest.NewWriter(&text)
	writeSstables(t, w, store)
	writeParquet(t, w, store)
	must(t, w.Finish())
	must(t, os.WriteFile(filepath.Join(fixture, "manifest.jsonl"), text.Bytes(), 0o600))
}

func writeSstables(t *testing.T, w *manifest.Writer, store worker.Store) {
	spec := &tampv1.TableSpec{Name: "rows", Format: sstable.Name, Policy: &tampv1.Policy{FanIn: 2}}
	must(t, w.Table(&tampv1.Table{Spec: spec, Retention: &tampv1.Retention{Seconds: 86400, Cutoff: -1}}, []*tampv1.Sequence{{Producer: "p", Last: 2}}))
	out, err := format.NewRunWriter(t.Context(), worker.NewTask(&tampv1.Lease{Prefix: "old/rows-", Table: spec}, store, nil), sstable.Format)
	must(t, err)
	defer out.Close()
	for _, rows := range [][]format.Row{
		{{Key: []byte("a"), Value: []byte("old")}, {Key: []byte("b"), Value: []byte("kept")}},
		{{Key: []byte("a"), Deleted: true}, {Key: []byte("\xff"), Value: []byte("new")}},
	} {
		files, err := out.WriteRun(rows)
		must(t, err)
		files[0].Blob = []byte("blob")
		must(t, w.Run(spec.Name, &tampv1.Run{Partition: "eu", Window: 7, Files: files}))
	}
}

func writeParquet(t *testing.T, w *manifest.Writer, store worker.Store) {
	type request struct {
		Host string   `parquet:"host"`
		Ms   int64    `parquet:"ms"`
		Load *float64 `parquet:"load"`
	}
	var file bytes.Buffer
	must(t, parquetgo.Write(&file, []request{{"a\x00", -1, new(-0.5)}, {"b", 30, nil}}))
	spec := &tampv1.TableSpec{Name: "columns", Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["host","ms","load"]}`}
	described, spec, err := parquet.Describe(spec, bytes.NewReader(file.Bytes()), int64(file.Len()))
	must(t, err)
	described.Path = "old/columns.parquet"
	must(t, store.Put(t.Context(), described.Path, bytes.NewReader(file.Bytes()), int64(file.Len())))
	must(t, w.Table(&tampv1.Table{Spec: spec}, nil))
	must(t, w.Run(spec.Name, &tampv1.Run{Files: []*tampv1.File{described}}))
}

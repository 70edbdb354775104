package logstore

import (
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/wire"
)

// After a clean stop, no damage passes. After a crash, only damage to the log's very end does: it reads as an
// earlier state, which the sync marker or the other replicas show.
func TestDamageIsNeverTakenForATornWrite(t *testing.T) {
	m, disk := newModel(1), vfs.NewCrashableMem()
	log := mustOpen(t, folderOn(disk))
	beforeLast := m.boots
	for i := 0; i < 100 || log.lastSegment().Bytes < smallLog.SegmentBytes/2; i++ {
		beforeLast = m.boots
		must(t, log.Write(m.next()...))
	}
	crashed, head := disk.CrashClone(vfs.CrashCloneCfg{}), segmentName(log.lastSegment().File)
	must(t, log.Close())
	names, err := disk.List("/data/log")
	must(t, err)
	slices.Sort(names)
	detected := 0
	for _, whole := range []*vfs.MemFS{disk, crashed} {
		for _, name := range names {
			file := path.Join("/data/log", name)
			for trial := range 40 {
				damaged, data := whole.CrashClone(vfs.CrashCloneCfg{}), readFile(t, whole, file)
				cutShort := trial > 0 && trial < 5
				switch {
				case trial == 0:
					must(t, damaged.Remove(file))
				case cutShort:
					writeFile(t, damaged, file, data[:m.random.IntN(len(data))])
				default:
					data[m.random.IntN(len(data))] ^= 1 << m.random.IntN(8)
					writeFile(t, damaged, file, data)
				}
				switch got, err := readLog(folderOn(damaged)); {
				case errors.Is(err, ErrCorrupt):
					detected++
				case err == nil && sameBoots(got, m.boots):
				case err == nil && whole == crashed && name == head && (cutShort || sameBoots(got, beforeLast)):
				default:
					t.Errorf("%s, trial %d: read another state; error %v", name, trial, err)
				}
			}
		}
	}
	if detected == 0 {
		t.Error("no damage was detected")
	}
}

// FuzzSegment reads any bytes as a segment, and as the payload of a record with a good checksum.
func FuzzSegment(f *testing.F) {
	const salt = 0x0123456789abcdef
	w := appendWrite(0, 1, []byte("entry"))
	record := &wire.LogRecord{Number: 1, Writes: []*wire.ShardWrite{{Entries: w.Entries, State: w.State}}}
	data, size, err := encodeRecord(nil, salt, 0, record)
	must(f, err)
	f.Add(data[:size+3], size, false)
	f.Add(data[:size], size, true)
	f.Add(data[recordHeadBytes:size], uint64(0), false)
	f.Fuzz(func(t *testing.T, data []byte, bytes uint64, sealed bool) {
		log := &Log{cfg: smallLog, shards: make([]stored, testShards), writer: &wire.LogWriter{}}
		s := &wire.Segment{Salt: salt, Sealed: sealed, Bytes: bytes}
		end, err := scanSegment(data, s, func(r *wire.LogRecord) error { return log.apply(r, s) })
		if err != nil && !errors.Is(err, ErrCorrupt) || err == nil && (end > uint64(len(data)) || sealed && end != bytes) {
			t.Errorf("the records end at %d; error %v", end, err)
		}
		if record := (&wire.LogRecord{}); record.UnmarshalVT(data) == nil && log.apply(record, s) == nil {
			for i := range log.shards {
				_, _ = log.shards[i].check(), log.shards[i].committedBytes()
			}
		}
	})
}

func TestAnEntryThatChangedInMemoryIsNotWrittenAgain(t *testing.T) {
	disk := vfs.NewMem()
	log := mustOpen(t, folderOn(disk))
	quiet := []byte("A")
	must(t, log.Write(appendWrite(1, 1, quiet)))
	quiet[0] ^= 2
	var cause any
	func() {
		defer func() { cause = recover() }()
		for i := range uint64(50) {
			busy := appendWrite(0, i+1, make([]byte, 8<<10))
			busy.DropThrough, busy.State.Snapshot = i, &wire.Snapshot{File: 1, Index: i}
			must(t, log.Write(busy))
			_, err := log.Tidy(false)
			must(t, err)
		}
	}()
	must(t, log.Close())
	got, err := readLog(folderOn(disk))
	must(t, err)
	if data := string(got[1].Entries[0].Data); data != "A" || cause != intact.Complaint("a shard's log entries") {
		t.Errorf("the disk has %q, and tidying ended with %v", data, cause)
	}
}

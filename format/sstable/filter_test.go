package sstable_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	pebblesst "github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// splitsAtAt is an engine that filters by the part of a key before "@", under the name of the default comparer.
func splitsAtAt(o *pebble.Options) {
	versioned := *pebble.DefaultComparer
	versioned.Split = func(key []byte) int { return bytes.IndexByte(append(slices.Clip(key), '@'), '@') }
	o.Comparer, o.Levels[0].FilterPolicy = &versioned, bloom.FilterPolicy(10)
}

func TestOneKeyWithASuffixKeepsAFilterOfWholeKeysOut(t *testing.T) {
	e := newEngine(t, splitsAtAt)
	for i := range 100 {
		must(0, e.Set(fmt.Appendf(nil, "%05d", i), nil, pebble.NoSync))
	}
	must(0, e.Set([]byte("00040a@1"), nil, pebble.NoSync))
	e.flush(t)
	if name := e.properties(t, must(e.merge(t))).FilterPolicyName; name != "" {
		t.Errorf("the output has the filter %q", name)
	}
}

// mergeAndSeek merges the runs into one, and requires it to have a filter through which an engine of prefixes finds the keys.
func (e *engine) mergeAndSeek(t *testing.T, keys ...string) {
	t.Helper()
	merged := must(e.merge(t))
	e.runs = []*tampv1.Run{imported(e.store, "merged", merged)}
	if e.properties(t, merged).FilterPolicyName == "" {
		t.Error("the output has no filter")
	}
	rows := must(ingestInto(t, splitsAtAt, merged).NewIter(&pebble.IterOptions{UseL6Filters: true}))
	defer rows.Close()
	for _, key := range keys {
		if !rows.SeekPrefixGE([]byte(key)) || string(rows.Key()) != key {
			t.Fatalf("the output's filter hides %q", key)
		}
	}
}

func TestAnEngineOfPrefixesFindsPutKeysThroughEveryMerge(t *testing.T) {
	e := newEngine(t, splitsAtAt)
	var keys []string
	for i := range 3000 {
		keys = append(keys, fmt.Sprintf("k%04d", i))
		must(0, e.Set([]byte(keys[i]), nil, pebble.NoSync))
	}
	e.flush(t)
	for round := range 8 {
		var rows []format.Row
		for _, key := range []string{"k0100x%d@1", "k0100x%d@2", "k0200%d@1", "new%d@1@2", "@%d"} {
			keys = append(keys, fmt.Sprintf(key, round))
			rows = append(rows, format.Row{Key: []byte(keys[len(keys)-1])})
		}
		e.runs = append(e.runs, written(t, e.store, spec, rows...))
		e.mergeAndSeek(t, keys...)
	}
	if out := e.properties(t, e.store.Object("merged")); 8*out.FilterSize > 13*out.NumEntries {
		t.Errorf("a filter of 10 bits a key has grown to %d bytes for %d keys", out.FilterSize, out.NumEntries)
	}
}

func TestAKeyWithASuffixThatPassesItsFilterByChanceIsNotHidden(t *testing.T) {
	e := newEngine(t, splitsAtAt)
	filter := bloom.FilterPolicy(10).NewWriter(pebblesst.TableFilter)
	for i := range 1001 {
		key := fmt.Appendf(nil, "k%04d", i)
		if filter.AddKey(key); i < 1000 {
			must(0, e.Set(key, nil, pebble.NoSync))
		}
	}
	key := []byte("k1000@")
	for bits, i := filter.Finish(nil), 0; !bloom.FilterPolicy(10).MayContain(pebblesst.TableFilter, bits, key); i++ {
		key = fmt.Append(nil, "k1000@", i)
	}
	must(0, e.Set(key, nil, pebble.NoSync))
	e.flush(t)
	e.mergeAndSeek(t, string(key))
}

func TestALaterFileOfARunGivesAnOutputItsFilterAndCompression(t *testing.T) {
	e := newEngine(t, func(o *pebble.Options) { splitsAtAt(o); engines["zstd rows"](o) })
	must(0, e.Set([]byte("m"), nil, pebble.NoSync))
	e.flush(t)
	keys := []string{"m"}
	var rows []format.Row
	for i := range 500 {
		keys = append(keys, fmt.Sprintf("a%03d@1", i))
		rows = append(rows, format.Row{Key: []byte(keys[i+1]), Value: make([]byte, 300)})
	}
	e.runs[0].Files = slices.Concat(written(t, e.store, spec, rows...).Files, e.runs[0].Files)
	e.mergeAndSeek(t, keys...)
	if name := e.properties(t, e.store.Object("merged")).CompressionName; name != "ZSTD" {
		t.Errorf("the output has %s", name)
	}
}

func TestAFilterThatWouldNeedTooManyPrefixesIsLeftOut(t *testing.T) {
	for length, count := range map[int]int{64: 1000, format.MaxKeyBytes: 1} {
		e := newEngine(t, splitsAtAt)
		must(0, e.Set([]byte("m"), nil, pebble.NoSync))
		e.flush(t)
		rows, random := make([]format.Row, count), rand.NewChaCha8([32]byte{})
		for i := range rows {
			rows[i].Key = make([]byte, length)
			must(random.Read(rows[i].Key))
		}
		e.runs = append(e.runs, written(t, e.store, spec, rows...))
		if out := e.properties(t, must(e.merge(t))); out.FilterPolicyName != "" {
			t.Errorf("%d keys of %d bytes have a filter of %d bytes", count, length, out.FilterSize)
		}
	}
}

func TestTheKeysOfCopiedBlocksAreInTheFilter(t *testing.T) {
	e := newEngine(t, splitsAtAt)
	var keys []string
	for i := range 6000 {
		keys = append(keys, fmt.Sprintf("k%04d", i))
		must(0, e.Set([]byte(keys[i]), fmt.Appendf(nil, "%050d", i*i), pebble.NoSync))
	}
	e.flush(t)
	e.mergeAndSeek(t, keys...)
	first := bytes.Clone(e.store.Object("merged"))
	// These have no filter of their own, and their blocks are copied before and after those that have one.
	for _, stem := range []string{"a", "z"} {
		var rows []format.Row
		for i := range 500 {
			keys = append(keys, fmt.Sprintf("%s%03d@1", stem, i))
			rows = append(rows, format.Row{Key: []byte(keys[len(keys)-1]), Value: fmt.Appendf(nil, "%0200d", i)})
		}
		if run := written(t, e.store, spec, rows...); stem == "a" {
			e.runs[0].Files = slices.Concat(run.Files, e.runs[0].Files)
		} else {
			e.runs = append(e.runs, run)
		}
		e.mergeAndSeek(t, keys...)
		if !bytes.Contains(e.store.Object("merged"), first[len(first)/4:len(first)/2]) {
			t.Error("the blocks were not copied")
		}
	}
}

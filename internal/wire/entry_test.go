package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func FuzzEntry(f *testing.F) {
	results := []Result{
		{},
		{
			Token: Token{Incarnation: 1 << 31, Shard: 63, Counter: 1 << 44, Table: 64, Revision: 3}, Root: "root", Table: 128,
			Runs: "\xff\x00", Fingerprint: 1 << 63, Producer: "p", Sequence: 300, Drops: Drops{7, 9, 1, 2, 3, 1 << 63},
			Rare: &RareResult{Fault: "why", Replaces: "path", Replace: &tampv1.Replacement{TableId: 64}},
		},
		{Token: Token{Counter: 1, Table: 64}, Root: usualRoot, Table: 64, Runs: "runs"},
	}
	entry := &Entry{TimeMs: 1 << 40, AgeMs: 1 << 41, UnixMs: 1 << 42, Commands: []*Command{
		{Owner: 2, Op: &Command_Expire{Expire: &Expire{Counter: 7}}},
		{Owner: 3, Op: &Command_Grant{Grant: &Grant{Table: 64, Positions: []uint64{1, 2}}}},
	}}
	var reused Result
	for i, want := range results {
		packed := string(AppendResult(nil, &want)) + want.Runs
		reused.Unpack(packed)
		got := reused
		got.Rare = want.Rare
		if got != want || !proto.Equal(reused.Rare, want.Rare) {
			f.Errorf("%v was unpacked as %v", want, reused)
		}
		entry.Commands = append(entry.Commands, &Command{Owner: uint64(i) << 60, Op: &Command_Result{Result: packed}})
	}
	data := EncodeEntry(entry)
	if got, err := DecodeEntry(data); err != nil || !proto.Equal(got, entry) {
		f.Errorf("%v was read as %v (%v)", entry, got, err)
	}
	if _, err := DecodeEntry(data[:len(data)-1]); err == nil {
		f.Error("an entry that is cut short was read")
	}
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) {
		entry, _ := DecodeEntry(data)
		for _, cmd := range entry.GetCommands() {
			new(Result).Unpack(cmd.GetResult()) // It must only not panic.
		}
	})
}

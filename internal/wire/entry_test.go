package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func decode(data []byte) (*Entry, error) {
	r, err := ReadEntry(data)
	if err != nil {
		return nil, err
	}
	entry := &Entry{TimeMs: r.TimeMs, AgeMs: r.AgeMs}
	for cmd := range r.Commands {
		entry.Commands = append(entry.Commands, proto.CloneOf(cmd))
	}
	return entry, r.Err()
}

func FuzzEntry(f *testing.F) {
	results := []*Result{
		{Token: &tampv1.Token{}},
		{
			Token: &tampv1.Token{Incarnation: 1 << 31, Shard: 63, Counter: 1 << 44, TableId: 64, Revision: 3}, Root: "tamp", Table: 64,
			Runs: "\xff\x00", Fingerprint: 1 << 63, Producer: "p", Sequence: 300, Fault: "why", Replaces: "path",
			Drops: &tampv1.Drops{Overwritten: 1}, Replace: &tampv1.Replacement{TableId: 64},
		},
		{Token: &tampv1.Token{Counter: 1}, Runs: "runs"},
	}
	entry := &Entry{TimeMs: 1 << 40, AgeMs: 1 << 41, Commands: []*Command{{Op: &Command_Expire{Expire: &Expire{Counter: 7}}}}}
	reused := &Result{}
	for i, want := range results {
		packed := string(AppendResult(nil, want, []byte(want.Runs)))
		if err := reused.Unpack(packed); err != nil || !proto.Equal(reused, want) {
			f.Errorf("%v was unpacked as %v (%v)", want, reused, err)
		}
		entry.Commands = append(entry.Commands, &Command{Owner: uint64(i) << 60, Op: &Command_Result{Result: packed}})
	}
	data := EncodeEntry(entry)
	if got, err := decode(data); err != nil || !proto.Equal(got, entry) {
		f.Errorf("%v was read as %v (%v)", entry, got, err)
	}
	if _, err := decode(data[:len(data)-1]); err == nil {
		f.Error("an entry that is cut short was read")
	}
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) {
		entry, _ := decode(data)
		for _, cmd := range entry.GetCommands() {
			_ = new(Result).Unpack(cmd.GetResult()) // It must only not panic.
		}
	})
}

package shard

import "testing"

func TestALaterReadBeginsAgainIfTheStateIsReplaced(t *testing.T) {
	l, _ := newLone(t, 0)
	read := l.ReadLater()
	if l.do(t, beginIngest("t")); l.Resume(read).Table("t") == nil {
		t.Error("the read lacks a table")
	}
	if (machine{l.Shard}).Restore(nil); l.Resume(read) != nil {
		t.Error("the read was given a state that may lack what was acknowledged before it")
	}
}

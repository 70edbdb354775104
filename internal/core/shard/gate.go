package shard

func (machine) Ready([]byte) bool { return true }

func (machine) Expect([]byte) {}

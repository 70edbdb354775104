package tampv1

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// HashPath returns one input's part of a CommitRequest's InputsHash.
func HashPath(path []byte) uint64 { return 1<<32 + uint64(crc32.Checksum(path, castagnoli)) }

// InputsHash returns what the job's result gives as its CommitRequest's InputsHash.
func (x *Job) InputsHash() (sum uint64) {
	var path []byte
	for _, run := range x.GetInputs() {
		for _, f := range run.GetFiles() {
			path = append(path[:0], f.GetPath()...)
			sum += HashPath(path)
		}
	}
	return sum
}

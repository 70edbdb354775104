package wire

// Messages carry every number as a uint64. Code converts them where it reads or fills a message, so that
// the compiler catches one kind of number given for another.

// A TableID names a table for ever: a table that is dropped and made again has a new one. Its low bits are its shard.
type TableID uint64

// A JobID names a job, or a merge in parts, within its shard.
type JobID uint64

// Convert copies a list of numbers into or out of a message.
func Convert[To, From ~uint64](numbers []From) []To {
	return AppendConverted(make([]To, 0, len(numbers)), numbers)
}

// AppendConverted is Convert into a buffer.
func AppendConverted[To, From ~uint64](to []To, numbers []From) []To {
	for _, n := range numbers {
		to = append(to, To(n))
	}
	return to
}

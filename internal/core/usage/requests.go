package usage

// No coordinator sees a writer's or a worker's requests, so they are estimated from the files, by what s3store does with each.
const (
	// A larger file is uploaded in parts of up to this size, between a start and a completion, and is then looked up.
	partBytes = 32 << 20
	// A merge reads a larger file in two requests, for its end and then its body, unless it is Parquet.
	oneReadBytes = 1 << 20
)

// upload returns the requests that store a run's files, which are taken to be of one size.
func upload(files, bytes uint64) (writes, reads float64) {
	if files == 0 || bytes <= files*partBytes {
		return float64(files), 0
	}
	return float64(files * (2 + (bytes/files+partBytes-1)/partBytes)), float64(files)
}

// Uploaded counts the requests of a run that a writer has added.
func (c *Counts) Uploaded(files, bytes uint64) {
	writes, reads := upload(files, bytes)
	c.UploadWrites, c.Reads = c.UploadWrites+writes, c.Reads+reads
}

// Packed corrects Uploaded for a file that shared one write with the other files of its pack.
func (c *Counts) Packed(filesInPack uint32) {
	c.UploadWrites -= 1 - 1/float64(filesInPack)
}

// ReadInput counts the requests that read one run for a merge.
func (c *Counts) ReadInput(files, bytes uint64, parquet bool) {
	if c.Reads += float64(files); !parquet && bytes > files*oneReadBytes {
		c.Reads += float64(files)
	}
}

// Merged counts a job's outputs. Each is uploaded, and is read once more before the job's inputs are deleted.
func (c *Counts) Merged(files, bytes uint64) {
	writes, reads := upload(files, bytes)
	c.MergedBytes, c.MergeWrites, c.Reads = c.MergedBytes+float64(bytes), c.MergeWrites+writes, c.Reads+reads+float64(files)
}

package s3store

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/freshname"
)

// A part's number is its name, so a part whose write is in doubt must not be sent under that number again. An upload
// therefore leaves gaps. The first part tries the numbers 1 to 8, the second 9 to 16, and so on, and the completion
// names the tries that were answered. A lost answer then costs one part. See journal/one-write-for-each-name.md.

// A numbering says what an upload does about a part whose write is in doubt.
type numbering int

const (
	// withGaps sends the part under its next number.
	withGaps numbering = iota
	// sameNumber is for Amazon's S3, which takes no gaps between parts that have checksums, and replaces a part atomically.
	sameNumber
	// oneTry ends the upload, in a store that has refused gaps.
	oneTry
)

const (
	numbersForEachPart = freshname.Tries
	// S3's part numbers end at 10,000. Its parts may have 5 GiB, so this many hold an object of 5 TiB.
	maxParts = 10_000 / numbersForEachPart
)

// number returns the number of one try at a part. Both count from 0.
func (n numbering) number(part, try int) int {
	if n == withGaps {
		return part*numbersForEachPart + try + 1
	}
	return part + 1
}

// serverTraits is what a store's answers have shown of its server.
type serverTraits struct {
	isAmazon, hasAnswered atomic.Bool
	tookGaps, refusedGaps atomic.Bool
	// isAtomic is set if the server is known to replace an object in one step.
	isAtomic atomic.Bool
	// listsTrees is set if the server is known to list nested folders in full: see walk.go.
	listsTrees atomic.Bool
	// isVersity is set for the gateway of "tamp store".
	isVersity atomic.Bool
}

func (t *serverTraits) learnFrom(answer *http.Response) {
	server := answer.Header["Server"]
	if is := len(server) > 0 && server[0] == "AmazonS3"; is != t.isAmazon.Load() {
		t.isAmazon.Store(is)
	}
	if is := len(server) > 0 && server[0] == "VERSITYGW"; is != t.isVersity.Load() {
		t.isVersity.Store(is)
	}
	if lists := len(server) > 0 && slices.Contains([]string{"AmazonS3", "MinIO", "VERSITYGW"}, server[0]); lists != t.listsTrees.Load() {
		t.listsTrees.Store(lists)
	}
	if is := namesAtomicServer(answer); is != t.isAtomic.Load() {
		t.isAtomic.Store(is)
	}
	if !t.hasAnswered.Load() {
		t.hasAnswered.Store(true)
	}
}

// learnFromFailure takes only a known name for a sign, since a proxy may have answered in the server's place.
func (t *serverTraits) learnFromFailure(answer *http.Response) {
	if namesAtomicServer(answer) {
		t.isAtomic.Store(true)
	}
}

// atomicServers begin the Server headers of Amazon's S3, "tamp store", SeaweedFS and Google Cloud Storage.
// Any other name may be that of a proxy in front of MinIO.
var atomicServers = []string{"AmazonS3", "VERSITYGW", "SeaweedFS", "UploadServer"}

func namesAtomicServer(answer *http.Response) bool {
	server := answer.Header["Server"]
	return len(server) > 0 && slices.ContainsFunc(atomicServers, func(name string) bool { return strings.HasPrefix(server[0], name) })
}

func (t *serverTraits) numbering() numbering {
	switch {
	case t.isAmazon.Load():
		return sameNumber
	case t.refusedGaps.Load() && !t.tookGaps.Load():
		return oneTry
	}
	return withGaps
}

// noteCompletion takes the outcome of an upload with gaps, and reports whether those may be why it failed.
// Amazon's S3, behind a proxy that hides its name, is documented to answer them with an internal error.
func (t *serverTraits) noteCompletion(err error) (blamesGaps bool) {
	if err == nil {
		t.tookGaps.Store(true)
		return false
	}
	code := refusalIn(err).Code
	if blamesGaps = !t.tookGaps.Load() && (code == "InvalidPartOrder" || code == invalidPart || code == "InvalidRequest" || code == "InternalError"); blamesGaps {
		t.refusedGaps.Store(true)
	}
	return blamesGaps
}

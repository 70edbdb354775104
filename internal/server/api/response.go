package api

import (
	"sync"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A response grows past this only to carry a single answer.
const maxResponseBytes = 1 << 20

// A response is a SessionResponse that is encoded answer by answer, so that all its grants' inputs pass
// through the same memory.
type response struct {
	encoded []byte
	part    tampv1.SessionResponse
	answer  tampv1.Answer
	inputs  catalog.InputEncoder
}

var responses = sync.Pool{New: func() any { return new(response) }}

// fill encodes as many of the answers as fit, refusals first, and returns how many of each it took.
func (r *response) fill(head *tampv1.SessionResponse, refused []*tampv1.Answer, outcomes []*wire.Outcome) (nRefused, nOutcomes int, err error) {
	r.encoded, err = codec.Append(r.encoded[:0], head)
	n := 0
	for ; n < len(refused)+len(outcomes) && err == nil; n++ {
		if n < len(refused) {
			r.part.Answers = append(r.part.Answers[:0], refused[n])
		} else {
			door.FillAnswer(&r.answer, outcomes[n-len(refused)], &r.inputs)
			r.part.Answers = append(r.part.Answers[:0], &r.answer)
		}
		before := len(r.encoded)
		if r.encoded, err = codec.Append(r.encoded, &r.part); len(r.encoded) > maxResponseBytes && n > 0 {
			r.encoded = r.encoded[:before]
			break
		}
	}
	return min(n, len(refused)), max(n-len(refused), 0), err
}

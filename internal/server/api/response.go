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
func (r *response) fill(head *tampv1.SessionResponse, refused []*tampv1.Answer, replies []wire.Reply) (nRefused, nReplies int, err error) {
	r.encoded, err = codec.Append(r.encoded[:0], head)
	n := 0
	for ; n < len(refused)+len(replies) && err == nil; n++ {
		before := len(r.encoded)
		if n < len(refused) {
			err = r.add(refused[n])
		} else if reply := replies[n-len(refused)]; reply.Outcome == nil {
			r.encoded = codec.AppendCommitted(r.encoded, reply.ID, reply.Version, reply.AskAgain)
		} else {
			door.FillAnswer(&r.answer, reply.Whole(), &r.inputs)
			err = r.add(&r.answer)
		}
		if len(r.encoded) > maxResponseBytes && n > 0 {
			r.encoded = r.encoded[:before]
			break
		}
	}
	return min(n, len(refused)), max(n-len(refused), 0), err
}

func (r *response) add(answer *tampv1.Answer) (err error) {
	r.part.Answers = append(r.part.Answers[:0], answer)
	r.encoded, err = codec.Append(r.encoded, &r.part)
	return err
}

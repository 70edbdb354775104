package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// maxCallBytes keeps a frame well under the size at which a node would end the stream, and every call on it.
const maxCallBytes = 3 << 20

// A callKind is as much as a session needs to know of what a call asks.
type callKind uint8

const (
	otherCall callKind = iota
	commitKind
	pollKind
	renewKind
	declineKind
)

// A call is one request, from when it is asked until it is answered or given up, however often it is sent.
type call struct {
	kind callKind
	// Most calls name their shard, or else their table.
	hasShard bool
	shard    uint32
	table    string
	// encoded is a tampv1.Call with no id. The caller's goroutine encodes it, while the request is still in its cache.
	encoded  []byte
	tooLarge bool
	pollWait time.Duration
	// The answer goes to one of these, once and with no lock held, unless cancel returns true. It is nil if the
	// client is closed. The channel has room for it.
	answered func(*tampv1.Answer)
	answers  chan *tampv1.Answer
	// A patient call waits out throttling, and a patient poll lasts until it gets a job.
	patient bool
	asked   time.Time // Set only for an observer.
	isCopy  bool      // Of another session's call, on its detour.

	// The rest is guarded by session.mu, and no longer changes once the call is over.
	over bool
	// id is that of its latest copy on the present stream, or 0 if it is waiting to be sent.
	id      uint64
	resends int
	// news is how much news of epochs the client had heard when the call was sent.
	news uint64
	// throttled is the last refusal that it waited out.
	throttled *tampv1.Refusal
	throttles int
}

func newCall(request *tampv1.Call, answered func(*tampv1.Answer)) *call {
	c := &call{answered: answered}
	c.encode(request)
	return c
}

func newPatientCall(request *tampv1.Call, answered func(*tampv1.Answer)) *call {
	c := newCall(request, answered)
	c.patient = true
	return c
}

func (c *call) encode(request *tampv1.Call) {
	if commit := request.GetCommit(); commit != nil {
		c.encodeCommit(commit)
		return
	}
	if poll := request.GetPoll(); poll != nil {
		c.kind, c.pollWait = pollKind, defaultPollWait
		if ms := poll.GetWaitMs(); ms > 0 {
			c.pollWait = time.Duration(min(ms, uint64(maxPollWait.Milliseconds()))) * time.Millisecond
		}
	} else if renew := request.GetRenew(); renew != nil {
		c.kind, c.hasShard, c.shard = renewKind, true, renew.GetToken().GetShard()
	} else if release := request.GetRelease(); release != nil {
		c.hasShard, c.shard = true, release.GetToken().GetShard()
	} else if block := request.GetTakeBlock(); block != nil {
		c.hasShard, c.shard = true, block.GetShard()
	} else if request.GetDecline() != nil {
		c.kind = declineKind
	}
	c.table = cmp.Or(request.GetBeginIngest().GetTable(), request.GetPin().GetTable())
	c.encoded, _ = codec.Append(c.encoded[:0], &tampv1.Call{Request: request.GetRequest()}) // Generated encoders do not fail.
	c.tooLarge = len(c.encoded) > maxCallBytes
}

func (c *call) encodeCommit(commit *tampv1.CommitRequest) {
	c.hasShard, c.shard = true, commit.GetToken().GetShard()
	c.kind, c.encoded = commitKind, codec.AppendCommit(c.encoded[:0], commit)
	c.tooLarge = len(c.encoded) > maxCallBytes || len(c.encoded) > frameBytes && partsOf(commit) > codec.MaxParts/4
}

func (c *call) deliver(answer *tampv1.Answer) {
	if c.answers != nil {
		c.answers <- answer
	} else {
		c.answered(answer)
	}
}

func partsOf(commit *tampv1.CommitRequest) (parts int) {
	for _, run := range commit.GetRuns() {
		parts += 1 + len(run.GetFiles())
	}
	return parts
}

func (c *call) sizeRefusal() *tampv1.Answer {
	return &tampv1.Answer{Refusal: &tampv1.Refusal{
		Code:   tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
		Reason: fmt.Sprintf("the call has %d bytes, which no node accepts; commit fewer files at once", len(c.encoded)),
	}}
}

// allowance is how long a talking node may leave a copy of the call unanswered before it counts as lost.
func (c *call) allowance() time.Duration {
	if c.kind == pollKind {
		return c.pollWait + pollGrace
	}
	return min(resendAfter<<min(c.resends, 8), maxResendAfter) + transit(len(c.encoded))
}

// doubt returns an error if an answer refuses a commit of which an earlier copy may have been carried out.
func (c *call) doubt(answer *tampv1.Answer) error {
	if answer.GetRefusal() == nil || c.kind != commitKind || c.resends == 0 {
		return nil
	}
	return doubtful(answer.GetRefusal())
}

// newBlockingCall returns a call for whose answer a goroutine will wait. Most are reused, with their channel and their buffer.
func (c *Client) newBlockingCall() *call {
	if spare, ok := c.spareCalls.Get().(*call); ok {
		*spare = call{encoded: spare.encoded, answers: spare.answers}
		return spare
	}
	return &call{answers: make(chan *tampv1.Answer, 1)}
}

// isReusable is for a call that a node has answered. If it was sent only once, the session no longer refers to it.
func (c *call) isReusable() bool { return c.resends == 0 && cap(c.encoded) <= 4<<10 }

// recycle is for a blocking call that a node has answered.
func (c *Client) recycle(b *call) {
	if b.isReusable() {
		c.spareCalls.Put(b)
	}
}

func ignore(*tampv1.Answer) {}

func pollCall(request *tampv1.PollRequest) *tampv1.Call {
	return &tampv1.Call{Request: &tampv1.Call_Poll{Poll: request}}
}

func commitCall(request *tampv1.CommitRequest) *tampv1.Call {
	return &tampv1.Call{Request: &tampv1.Call_Commit{Commit: request}}
}

func renewCall(request *tampv1.RenewRequest) *tampv1.Call {
	return &tampv1.Call{Request: &tampv1.Call_Renew{Renew: request}}
}

func releaseCall(request *tampv1.ReleaseRequest) *tampv1.Call {
	return &tampv1.Call{Request: &tampv1.Call_Release{Release: request}}
}

// capabilities returns the client's, and some more. Package parquet's way to keep the rules of tied cells also keeps those of published tables.
func (c *Client) capabilities(more ...string) []string {
	all := append(slices.Clip(c.config.Capabilities), more...)
	if slices.Contains(all, "parquet+cells") {
		all = append(all, "parquet+engines")
	}
	return all
}

func (c *Client) beginCall(table string, capabilities ...string) *tampv1.Call {
	capabilities = c.capabilities(capabilities...)
	return &tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table, Capabilities: capabilities, Writer: c.writer}}}
}

func declineCall(session uint64, polls []uint64) *tampv1.Call {
	return &tampv1.Call{Request: &tampv1.Call_Decline{Decline: &tampv1.DeclineRequest{Session: session, Polls: polls}}}
}

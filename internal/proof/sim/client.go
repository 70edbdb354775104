package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The timing that the API asks of clients.
const (
	patience = time.Second
)

// A client is one life of a writer, worker, reader or operator. It keeps a session with one node, as
// package client does, and records each call from its first send to its answer.
type client struct {
	*process
	name  string
	role  func(*client)
	build build
	// freedAt has, for each slot of a worker, when it last became free, or busy.
	freedAt []time.Duration

	at      int
	stream  *stream
	heardAt time.Duration
	lastID  uint64
	calls   []*call
	unsent  []*tampv1.Call
}

type call struct {
	request *tampv1.Call
	sent    time.Duration
	// done gets nil for a poll that was given up.
	done func(*tampv1.Answer)
}

func (w *world) startClient(name string, role func(*client)) {
	c := &client{process: &process{world: w}, name: name, role: role, build: w.drawBuild(name), at: w.IntN(len(w.nodes))}
	w.clients = append(w.clients, c)
	c.connect()
	c.ping()
	role(c)
}

func (c *client) kill() {
	if c.dead {
		return
	}
	c.dead = true
	for _, call := range c.calls {
		c.recordCall(call, nil)
	}
	if c.oneIn(2) {
		c.stream.close()
	} else {
		c.world.after(3*time.Second, c.stream.close)
	}
}

// die kills the client, and starts another in its place.
func (c *client) die() {
	c.logf("%s dies", c.name)
	c.recordFault(&check.Fault{Kind: "kill", Target: c.name, Effect: check.Effect_EFFECT_CLIENT}, c.now, 0)
	c.kill()
	w := c.world
	w.clients = slices.DeleteFunc(w.clients, func(other *client) bool { return other == c })
	w.after(w.between(0, 500*ms), func() { w.startClient(c.name, c.role) })
}

func (c *client) ping() {
	if c.now-c.heardAt > patience {
		c.reach("client leaves a silent node")
		c.reconnect()
	}
	c.stream.request(nil)
	c.after(timing.ClientPing, c.ping)
}

func (c *client) connect() {
	c.at = (c.at + 1) % len(c.nodes)
	for placement.HasLeft(c.placement, c.nodes[c.at].id) {
		c.at = (c.at + 1) % len(c.nodes)
	}
	c.stream, c.heardAt = c.dial(c.nodes[c.at].server), c.now
}

// reconnect resends every call but the polls, which it declines.
func (c *client) reconnect() {
	old, calls := c.stream, c.calls
	old.close()
	c.connect()
	c.logf("%s moves to node %d", c.name, c.at+1)
	c.calls, c.unsent = nil, nil
	decline := &tampv1.DeclineRequest{Session: old.nonce}
	for _, call := range calls {
		if call.request.GetPoll() == nil {
			c.submit(call)
			continue
		}
		decline.Polls = append(decline.Polls, call.request.GetId())
		c.recordCall(call, nil)
		c.after(0, func() { call.done(nil) })
	}
	if len(decline.GetPolls()) > 0 {
		c.call(&tampv1.Call{Request: &tampv1.Call_Decline{Decline: decline}}, func(*tampv1.Answer) {})
	}
}

func (c *client) call(request *tampv1.Call, done func(*tampv1.Answer)) {
	c.lastID++
	request.Id = c.lastID
	c.submit(&call{request, c.now, done})
}

func (c *client) submit(call *call) {
	c.calls = append(c.calls, call)
	c.unsent = append(c.unsent, c.asItArrives(call.request))
	if len(c.unsent) == 1 {
		c.after(0, func() {
			if len(c.unsent) > 0 {
				c.stream.request(c.unsent)
				c.unsent = nil
			}
		})
	}
}

func (c *client) receive(from *stream, response *tampv1.SessionResponse) {
	c.heardAt = c.now
	for _, answer := range response.GetAnswers() {
		i := slices.IndexFunc(c.calls, func(call *call) bool { return call.request.GetId() == answer.GetId() })
		if i < 0 {
			c.fail("%s got an answer to no call, or a second answer: %v", c.name, answer)
			return
		}
		call := c.calls[i]
		c.calls = slices.Delete(c.calls, i, i+1)
		c.recordCall(call, answer)
		c.after(0, func() { call.done(answer) })
	}
	if response.GetElsewhere() {
		c.reach("client is sent elsewhere")
		c.leave(from)
	}
}

func (c *client) leave(s *stream) {
	c.after(c.between(20*ms, 100*ms), func() {
		if c.stream == s {
			c.reconnect()
		}
	})
}

func (c *client) eventOf(call *call, answer *tampv1.Answer) *check.Event {
	e := &check.Event{Client: c.name, SentNs: int64(call.sent), What: &check.Event_Exchange{Exchange: &check.Exchange{Call: call.request, Answer: answer}}}
	if answer != nil {
		e.ReceivedNs = int64(c.now)
	}
	return e
}

func (c *client) recordCall(call *call, answer *tampv1.Answer) {
	if v := answer.GetVerdict(); v != nil && call.request.GetCommit() != nil {
		c.reach("commit: " + v.GetKind().String())
	} else if r := answer.GetRefusal(); r != nil {
		c.reach("refusal: " + r.GetCode().String())
	}
	c.record(c.eventOf(call, answer))
}

// A stream is a session's connection. It keeps order, and fails by going silent or by a reset.
type stream struct {
	client  *client
	server  *server
	nonce   uint64
	session *door.Session
	closed  bool
	// A deaf stream loses replies, and a mute one requests.
	deaf, mute bool
	up, down   []func()
}

func (c *client) dial(s *server) *stream {
	st := &stream{client: c, server: s, nonce: c.Uint64() | 1}
	if s == nil {
		st.mute = true
		c.leave(st)
		return st
	}
	s.streams = append(s.streams, st)
	st.carry(s.process, &st.up, func() { st.session = s.door.Open(s.clock(), st.nonce, 0, st.respond) })
	return st
}

// carry delivers the oldest item of a direction, whichever step comes first.
func (st *stream) carry(to *process, line *[]func(), deliver func()) {
	*line = append(*line, deliver)
	to.after(to.latency(), func() {
		next := (*line)[0]
		*line = (*line)[1:]
		next()
	})
}

func (st *stream) request(calls []*tampv1.Call) {
	if st.mute {
		return
	}
	s := st.server
	data := s.encode(&tampv1.SessionRequest{Calls: calls})
	st.carry(s.process, &st.up, func() {
		var routed []door.Call
		var packer rules.Packer
		for _, request := range decode[tampv1.SessionRequest](s.world, data).GetCalls() {
			if call, refusal := door.CallOf(request, s.plan.genesis.GetShards(), &packer); refusal != nil {
				st.respond([]wire.Reply{{ID: request.GetId(), Outcome: &wire.Outcome{Refusal: refusal}}}, false)
			} else {
				routed = append(routed, call)
			}
		}
		s.door.Receive(s.clock(), st.session, routed)
		s.wake(&s.doorLoop)
	})
}

func (st *stream) respond(replies []wire.Reply, elsewhere bool) {
	c := st.client
	if st.deaf {
		return
	}
	response := &tampv1.SessionResponse{Elsewhere: elsewhere}
	for _, r := range replies {
		response.Answers = append(response.Answers, door.AnswerOf(r.Whole(), new(catalog.InputEncoder)))
	}
	data := c.encode(response)
	st.carry(c.process, &st.down, func() {
		if !st.closed {
			c.receive(st, decode[tampv1.SessionResponse](c.world, data))
		}
	})
}

func (st *stream) reset() { st.client.leave(st) }

func (st *stream) close() {
	if s := st.server; s != nil && !st.closed {
		st.carry(s.process, &st.up, func() {
			s.door.Close(st.session)
			s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other == st })
			s.wake(&s.doorLoop)
		})
	}
	st.closed, st.mute = true, true
}

// once returns a function that passes a reply to done, in the caller's process. If none comes
// in time, done gets nil.
func once[T any](caller *process, timeout time.Duration, done func(*T)) func(*T) {
	finish := func(reply *T) {
		if first := done; first != nil {
			done = nil
			first(reply)
		}
	}
	caller.after(timeout, func() { finish(nil) })
	return func(reply *T) { caller.after(caller.latency(), func() { finish(reply) }) }
}

// command makes a plain call, in a session of its own. Its outcome is nil if none came in time.
func command(caller *process, s *server, cmd *wire.Command, done func(*wire.Outcome)) {
	commandTo(caller, s, nil, cmd, done)
}

// commandTo is command for a given shard, unless that is nil.
func commandTo(caller *process, s *server, shard *uint32, cmd *wire.Command, done func(*wire.Outcome)) {
	reply := once(caller, patience, done)
	if s == nil {
		return
	}
	s.noteDrop(cmd)
	s.after(s.latency(), func() {
		call, refusal := door.Route(1, cmd, s.plan.genesis.GetShards())
		if refusal != nil {
			s.fail("a door refuses %v: %v", cmd, refusal)
			return
		}
		if shard != nil {
			call.Shard = *shard
		}
		session := s.door.Open(s.clock(), s.Uint64()|1, 0, func(replies []wire.Reply, _ bool) {
			for _, r := range replies {
				reply(r.Whole())
			}
		})
		s.door.Receive(s.clock(), session, []door.Call{call})
		s.wake(&s.doorLoop)
		s.after(patience, func() { s.door.Close(session) })
	})
}

// readCatalog reads through a replica. Take runs on the replica's loop, and what it returns runs later, as
// it would off the loop. Done gets nil if the read failed.
func readCatalog[T any](caller *process, h *host, take func(*catalog.Reader) func() *T, done func(*T)) {
	reply := once(caller, pick(caller.world, patience, 4*patience), done)
	h.after(h.latency(), func() {
		h.shard.Read(h.clock(), func(c *catalog.Reader, err error) {
			if err != nil {
				h.reach("read finds no leader")
				reply(nil)
				return
			}
			finish := take(c)
			h.after(h.between(0, 20*ms), func() { reply(finish()) })
		})
		h.wake(&h.loop)
	})
}

// read asks any replica of a table's shard, and records the answer. Done gets nil if there was none.
func (c *client) read(request *check.Read, done func(*check.Read)) {
	name, sent := request.GetList().GetTable()+request.GetGet().GetTable(), c.now
	hosts := c.hostsOf(c.groups[rules.ShardOf(name, c.plan.genesis.GetShards())])
	if len(hosts) == 0 {
		c.after(100*ms, func() { done(nil) })
		return
	}
	h := pick(c.world, hosts...)
	if i := slices.IndexFunc(hosts, func(h *host) bool { return h.pauses > 0 && h.leads() }); i >= 0 && c.oneIn(2) {
		h = hosts[i]
		c.reach("read through a paused leader")
	}
	readCatalog(c.process, h, func(cat *catalog.Reader) func() *check.Read {
		if cmp.Or(cat.RefuseRead(), cat.RefuseIfStale()) != nil {
			c.reach("listing refused")
			return func() *check.Read { return nil }
		}
		h.noteAnswer("lists a table")
		t := cat.Table(name)
		if t == nil {
			return func() *check.Read { return request }
		}
		image := t.ImageFor(cmp.Or(request.GetList(), &tampv1.ListFilesRequest{}))
		return func() *check.Read {
			answer := &check.Read{Request: request.GetRequest(), Table: image.Info(), Sequence: image.Sequence(request.GetGet().GetProducer())}
			if list := request.GetList(); list != nil {
				answer.Scanned = true
				listing.Runs(image, list, func(run *tampv1.Run) bool {
					answer.Runs = append(answer.Runs, run)
					return true
				})
			}
			return answer
		}
	}, func(answer *check.Read) {
		if answer != nil {
			c.record(&check.Event{Client: c.name, SentNs: int64(sent), ReceivedNs: int64(c.now), What: &check.Event_Read{Read: answer}})
		}
		done(answer)
	})
}

package codec

import (
	"google.golang.org/grpc/mem"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Request keeps nothing of one that is larger, which would make an idle session large.
const mostKeptBytes, mostKeptParts = 64 << 10, 2048

// A Request is a tampv1.SessionRequest that a node has received and not yet decoded. One serves a whole
// stream, and decodes its commits without allocating.
type Request struct {
	encoded mem.Buffer

	call     tampv1.Call
	oneof    tampv1.Call_Commit
	commit   tampv1.CommitRequest
	token    tampv1.Token
	runs     []tampv1.Run
	pointers []*tampv1.Run
	decoder  runDecoder
}

// Each follows each receipt, once. It passes on the request's calls in order, with their encoded sizes, and returns its session number.
// A commit, with all its strings and keys, is good only until visit returns. Any other request may be kept.
func (r *Request) Each(visit func(call *tampv1.Call, bytes int) error) (session uint64, err error) {
	var head tampv1.SessionRequest
	defer r.encoded.Free()
	s := scanner{message: r.encoded.ReadOnlyData()}
	for s.next() {
		if s.tag != tagRequestCalls {
			s.err = head.UnmarshalVT(s.field())
			continue
		}
		s.err = r.decodeCall(s.bytes())
		if s.err == nil {
			s.err = visit(&r.call, len(s.bytes()))
		}
	}
	if len(s.message) > mostKeptBytes || cap(r.pointers)+cap(r.decoder.pointers) > mostKeptParts {
		*r = Request{}
	}
	return head.GetSession(), s.err
}

func (r *Request) decodeCall(b []byte) error {
	r.call = tampv1.Call{}
	s := scanner{message: b}
	for s.next() {
		switch {
		case s.tag == tagCallID:
			r.call.Id = s.number
		case s.tag == tagCallCommit && r.call.Request == nil:
			s.err = r.decodeCommit(s.bytes())
		default:
			s.err = r.call.UnmarshalVT(s.field())
		}
	}
	return s.err
}

func (r *Request) decodeCommit(b []byte) error {
	d := &r.decoder
	clear(r.runs)
	clear(d.files)
	r.runs, r.pointers, d.files, d.pointers = r.runs[:0], r.pointers[:0], d.files[:0], d.pointers[:0]
	r.commit, r.token = tampv1.CommitRequest{}, tampv1.Token{}
	r.call.Request, r.oneof.Commit = &r.oneof, &r.commit
	s := scanner{message: b}
	for s.next() {
		switch s.tag {
		case 1<<3 | delimited:
			r.commit.Token, s.err = &r.token, r.token.UnmarshalVT(s.bytes())
		case 2<<3 | delimited:
			if len(r.runs) == cap(r.runs) {
				r.runs = make([]tampv1.Run, 0, min(len(r.pointers)+1, blockFiles))
			}
			r.runs = r.runs[:len(r.runs)+1]
			run := &r.runs[len(r.runs)-1]
			s.err = d.run(s.bytes(), run)
			r.pointers = append(r.pointers, run)
			r.commit.Runs = r.pointers
		case 4<<3 | delimited:
			r.commit.Producer = s.text()
		default:
			s.err = r.commit.UnmarshalVT(s.field())
		}
	}
	return s.err
}

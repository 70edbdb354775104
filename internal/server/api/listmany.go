package api

import (
	"errors"
	"sync"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A stream of ListMany answers only listings of up to this size. Its reader may stop reading, and the stream then holds one.
const maxSmallListingBytes = 32 << 10

var errNotSmall = errors.New("the listing is not small")

// ListMany implements tampv1.TampServer. Opening a gRPC call costs both sides more than a small listing does.
//
// A listing is whole before it is sent, so a slow reader keeps no old version of its table.
func (s *Service) ListMany(stream tampv1.Tamp_ListManyServer) error {
	for {
		req, err := stream.Recv()
		if err != nil {
			return ignoreEOF(err)
		}
		if err := s.listSmall(req, stream); err != nil {
			return err
		}
	}
}

var smallListings = sync.Pool{New: func() any { return &smallListing{} }}

func (s *Service) listSmall(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListManyServer) error {
	if req.Follow || req.Since != "" || req.Backup != "" || req.At != "" {
		return stream.Send(&tampv1.Listing{}) // These may take long.
	}
	small := smallListings.Get().(*smallListing)
	defer func() { small.ServerStream = nil; smallListings.Put(small) }()
	small.ServerStream, small.encoded, small.tooLarge = stream, small.encoded[:0], false
	if err := s.ListFiles(req, small); small.tooLarge {
		return stream.Send(&tampv1.Listing{})
	} else if err != nil {
		return err
	}
	return stream.SendMsg(codec.Encoded(small.encoded))
}

// A smallListing stands in for the stream of ListFiles. It keeps a first part that is small, and refuses any other.
type smallListing struct {
	grpc.ServerStream
	encoded  []byte
	tooLarge bool
}

func (l *smallListing) Send(part *tampv1.Listing) error { return l.SendMsg(part) }

func (l *smallListing) SendMsg(part any) (err error) {
	if l.tooLarge = l.tooLarge || len(l.encoded) > 0 || sizeOf(part) > maxSmallListingBytes; l.tooLarge {
		return errNotSmall
	}
	if relayed, is := part.(*tampv1.Listing); is {
		l.encoded, err = codec.Append(l.encoded, relayed)
	} else {
		l.encoded = append(l.encoded, part.(codec.Encoded)...)
	}
	return err
}

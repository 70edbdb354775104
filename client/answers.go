package client

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The gRPC library makes up a status for a stream that was reset or cut short, and for an answer in plain HTTP. Such a
// one can have nearly any code, and only its words tell it from a node's.
var madeUp = regexp.MustCompile(`^(stream terminated by RST_STREAM|server closed the stream without|unexpected HTTP status|unexpected EOF|malformed header|transport: )`)

// A node's own code gives none of these with no refusal. Only its gRPC library or the client's does, in these words.
var (
	unusedCodes = []codes.Code{codes.Unknown, codes.ResourceExhausted, codes.Unimplemented, codes.Internal}
	ofLibrary   = regexp.MustCompile(`^(grpc: |unknown (method|service) |method \w+ not implemented|trying to send |header list size)`)
)

// isOfProxy reports whether no node gave a status, which then says nothing of the call.
func isOfProxy(err error) bool {
	st, isStatus := status.FromError(err)
	return madeUp.MatchString(st.Message()) ||
		isStatus && slices.Contains(unusedCodes, st.Code()) && !ofLibrary.MatchString(st.Message()) && statedRefusal(err) == nil
}

// withoutProxysDenial makes a passing failure of a bare denial, if the cluster's nodes all state theirs.
func (c *Client) withoutProxysDenial(err error) error {
	if c.membership.statesDenials.Load() && refusalOf(err) != nil && statedRefusal(err) == nil {
		return status.Errorf(codes.Unavailable, "a denial that may be a proxy's: %s", status.Convert(err).Message())
	}
	return err
}

// isExplanation reports whether a node has itself said why it cannot end a call now.
func isExplanation(err error) bool {
	return status.Code(err) == codes.Unavailable && !isOfProxy(err) && !strings.HasPrefix(status.Convert(err).Message(), "connection error")
}

// transient reports whether another node, or a later try, may do better.
func transient(err error) bool {
	code := status.Code(err)
	return errors.Is(err, errSilent) || errors.Is(err, errElsewhere) || errors.Is(err, errLoading) || errors.Is(err, errHeadless) ||
		code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Aborted || code == codes.Canceled || isOfProxy(err)
}

// statedRefusal returns a node's word that it did not carry out a try, or nil.
func statedRefusal(err error) *tampv1.Refusal {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*tampv1.Refusal); ok {
			return refusal
		}
	}
	return nil
}

// refusalOf is statedRefusal, but also takes a bare denial, as nodes of earlier releases give. That may have ended a call
// that was under way, so it is no verdict on a change.
func refusalOf(err error) *tampv1.Refusal {
	refusal := statedRefusal(err)
	if code := status.Code(err); refusal == nil && (code == codes.Unauthenticated || code == codes.PermissionDenied) && !isOfProxy(err) {
		return &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_DENIED, Reason: status.Convert(err).Message()}
	}
	return refusal
}

package codec

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Refused returns the status that tells a client for certain that its try was not carried out. It takes the refusal over.
func Refused(code codes.Code, refusal *tampv1.Refusal) error {
	refusal.Reason = strings.ToValidUTF8(refusal.Reason, "?")      // It may quote the request.
	st, _ := status.New(code, refusal.Reason).WithDetails(refusal) // It fails only for the code OK.
	return st.Err()
}

package iceberg

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A failure is an error as the protocol has it.
type failure struct {
	Code    int    `json:"code"`
	Type    string `json:"type"`
	Message string `json:"message"`
}

func (f *failure) Error() string { return f.Message }

func badRequest(format string, args ...any) *failure {
	return &failure{http.StatusBadRequest, "BadRequestException", fmt.Sprintf(format, args...)}
}

// unsupported has the status 400 too, which every engine takes to mean that nothing changed.
func unsupported(format string, args ...any) *failure {
	return &failure{http.StatusBadRequest, "UnsupportedOperationException", fmt.Sprintf(format, args...)}
}

func noTable(reason string) *failure {
	return &failure{http.StatusNotFound, "NoSuchTableException", reason}
}

func unauthorized(reason string) *failure {
	return &failure{http.StatusUnauthorized, "NotAuthorizedException", reason}
}

func failureOf(err error) *failure {
	if f, is := errors.AsType[*failure](err); is {
		return f
	}
	switch refused, is := errors.AsType[*client.RefusedError](err); {
	case !is, refused.Code == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED:
		return &failure{http.StatusServiceUnavailable, "ServiceUnavailableException", err.Error()}
	case refused.Code == tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND:
		return noTable(refused.Reason)
	case refused.Code == tampv1.RefusalCode_REFUSAL_CODE_DENIED:
		return &failure{http.StatusForbidden, "ForbiddenException", refused.Reason}
	default:
		return badRequest("%s", refused.Reason)
	}
}

var errNoToken = unauthorized(`give the text of a credential from "tamp credential create" as the catalog's token`)

// ofCommit returns what an engine is told of a commit that met the failure. Another copy of the request may have found
// the cluster within reach, or the credential not yet revoked.
func (f *failure) ofCommit() *failure {
	if f.Code == http.StatusServiceUnavailable || f.Code == http.StatusUnauthorized && f != errNoToken {
		return outcomeUnknown(f)
	}
	return f
}

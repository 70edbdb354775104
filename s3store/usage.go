package s3store

import (
	"errors"
	"net/http"
	"sync/atomic"
)

// Usage counts one kind of request.
type Usage struct {
	// Kind is get, head, list, put, copy, delete, or post, which begins or ends an upload in parts.
	Kind string
	// Requests counts every try. Throttled ones were told to slow down, and Failed ones had no answer or a server's error.
	Requests, Throttled, Failed uint64
	// Bytes are those of objects that were read or stored.
	Bytes uint64
}

type requestKind int

const (
	getRequest requestKind = iota
	headRequest
	listRequest
	putRequest
	copyRequest
	deleteRequest
	postRequest
)

var kindNames = [...]string{"get", "head", "list", "put", "copy", "delete", "post"}

var used [len(kindNames)]struct{ requests, throttled, failed, bytes atomic.Uint64 }

// ProcessUsage returns the totals of all the stores that this process has opened.
func ProcessUsage() []Usage {
	all := make([]Usage, len(used))
	for kind := range used {
		u := &used[kind]
		all[kind] = Usage{kindNames[kind], u.requests.Load(), u.throttled.Load(), u.failed.Load(), u.bytes.Load()}
	}
	return all
}

func (r request) kind() requestKind {
	switch {
	case r.method == http.MethodGet && r.path == "":
		return listRequest
	case r.method == http.MethodGet:
		return getRequest
	case r.method == http.MethodHead:
		return headRequest
	case r.header[copySourceHeader] != nil:
		return copyRequest
	case r.method == http.MethodPut:
		return putRequest
	case r.method == http.MethodDelete || r.query.Has("delete"):
		return deleteRequest
	}
	return postRequest
}

// count takes one try's outcome. A request that its caller abandoned has not failed.
func (r request) count(err error, abandoned bool) {
	kind := r.kind()
	u := &used[kind]
	u.requests.Add(1)
	switch refusal, answered := errors.AsType[*s3Error](err); {
	case err == nil && kind == putRequest:
		u.bytes.Add(uint64(r.body.Size()))
	case err == nil, abandoned:
	case throttled(err), answered && kind == headRequest && refusal.status == http.StatusServiceUnavailable:
		u.throttled.Add(1)
	case !answered || refusal.status >= http.StatusInternalServerError:
		u.failed.Add(1)
	}
}

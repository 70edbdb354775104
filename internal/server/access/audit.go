package access

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A request may name thousands of files, so the log has only its start.
const (
	maxLoggedItems = 8
	maxLoggedText  = 300
	maxLoggedBytes = 4 << 10
)

// A Change is one call's record in the node's log. It is written before the call runs, so that a crash
// leaves no change without one, and again with the outcome. A nil Change records nothing.
type Change struct {
	log   slog.Handler
	by    string // Only for a commit.
	asked atomic.Bool
}

func (k *Keyring) changeOf(ctx context.Context, method string) *Change {
	if !methodRules[method].isLogged() {
		return nil
	}
	return k.newChange(ctx, method)
}

func (k *Keyring) newChange(ctx context.Context, method string) *Change {
	return &Change{log: k.log.With("change", k.changes.Add(1), "call", path.Base(method), "from", sourceOf(ctx)).Handler()}
}

func (c *Change) ask(caller Caller, request any) {
	message, ok := request.(proto.Message)
	if c == nil || !ok {
		return
	}
	if trial, ok := request.(interface{ GetDryRun() bool }); ok && trial.GetDryRun() {
		return
	}
	c.asked.Store(true)
	c.write("change asked", "credential", caller.Name, "request", string(appendMessage(nil, message.ProtoReflect())))
}

// answer leaves out callers with no valid credential, who could otherwise fill the log.
func (c *Change) answer(caller Caller, err error) {
	switch st := status.Convert(err); {
	case c == nil:
	case st.Code() == codes.PermissionDenied:
		c.write("change denied", "reason", st.Message()) // The reason names the credential.
	case c.asked.Load():
		c.write("change answered", "credential", caller.Name, "outcome", st.Code().String(), "reason", st.Message())
	}
}

type keyringKey struct{}

// ChangesTable reports whether a commit does more than add rows: it replaces cells, gives a lost file other rows, or changes columns.
func ChangesTable(commit *tampv1.CommitRequest) bool {
	return commit.GetReplace() != nil || commit.GetRebuild() == tampv1.Rebuild_REBUILD_INEXACT || len(commit.GetDeclare()) > 0
}

// RecordCommit logs a commit that changes its table, whichever call carries it. It returns nil if the node is not secured.
func RecordCommit(ctx context.Context, commit *tampv1.CommitRequest, table func() string) *Change {
	k, secured := ctx.Value(keyringKey{}).(*Keyring)
	if !secured {
		return nil
	}
	var rows uint64
	for _, run := range commit.Runs {
		for _, f := range run.GetFiles() {
			rows += f.GetRows()
		}
	}
	call := "DeclareSchema"
	if commit.Replace != nil {
		call = "ReplaceCells"
	} else if commit.Rebuild == tampv1.Rebuild_REBUILD_INEXACT {
		call = "RebuildInexactly"
	}
	request := &tampv1.CommitRequest{Replace: commit.Replace, Replaces: commit.Replaces, Declare: commit.Declare}
	c := k.newChange(ctx, call)
	c.by = CallerOf(ctx).Name
	c.write("change asked", "credential", c.by, "table", table(), "new_rows", rows, "request", string(appendMessage(nil, request.ProtoReflect())))
	return c
}

// Answered logs the verdict or the refusal of such a commit. With neither, its outcome is unknown, and nothing is logged.
func (c *Change) Answered(verdict *tampv1.Verdict, refusal *tampv1.Refusal) {
	switch {
	case c == nil:
	case refusal != nil:
		c.write("change answered", "credential", c.by, "outcome", refusal.Code.String(), "reason", refusal.Reason)
	case verdict != nil:
		c.write("change answered", "credential", c.by, "outcome", verdict.Kind.String(), "reason", verdict.Reason, "version", verdict.Version)
	}
}

// write goes straight to the handler, so that no --log-level hides the record.
func (c *Change) write(message string, args ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add(args...)
	_ = c.log.Handle(context.Background(), record)
}

// sourceOf trusts only the node's own gateway to name a client, which it does last in the header.
func sourceOf(ctx context.Context) string {
	from, ok := peer.FromContext(ctx)
	if !ok {
		return ""
	}
	if from.Addr.Network() != "bufconn" {
		return from.Addr.String()
	}
	hops := strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"), ",")
	return strings.TrimSpace(hops[strings.LastIndex(hops, ",")+1:])
}

// appendMessage gives only the size of a field of bytes, since those hold users' keys and credentials' digests.
func appendMessage(out []byte, message protoreflect.Message) []byte {
	out = append(out, '{')
	fields, gap := message.Descriptor().Fields(), ""
	for i := range fields.Len() {
		field := fields.Get(i)
		if !message.Has(field) {
			continue
		}
		out, gap = fmt.Appendf(out, "%s%s:", gap, field.Name()), " "
		switch value := message.Get(field); {
		case field.IsMap():
			out = fmt.Appendf(out, "(%d entries)", value.Map().Len())
		case field.IsList():
			out = appendList(out, field, value.List())
		default:
			out = appendValue(out, field, value)
		}
	}
	return append(out, '}')
}

func appendList(out []byte, field protoreflect.FieldDescriptor, list protoreflect.List) []byte {
	out = append(out, '[')
	for i := range list.Len() {
		if i > 0 {
			out = append(out, ' ')
		}
		if i == maxLoggedItems || len(out) > maxLoggedBytes {
			return fmt.Appendf(out, "(%d more)]", list.Len()-i)
		}
		out = appendValue(out, field, list.Get(i))
	}
	return append(out, ']')
}

func appendValue(out []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendMessage(out, value.Message())
	case protoreflect.BytesKind:
		return fmt.Appendf(out, "(%d bytes)", len(value.Bytes()))
	case protoreflect.StringKind:
		return fmt.Appendf(out, "%.*q", maxLoggedText, value.String())
	case protoreflect.EnumKind:
		if named := field.Enum().Values().ByNumber(value.Enum()); named != nil {
			return append(out, named.Name()...)
		}
	}
	return fmt.Append(out, value.Interface())
}

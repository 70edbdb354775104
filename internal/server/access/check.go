package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	readyPattern = "GET /readyz"
	callsPattern = "/v1/"
)

// admit is the one check. The context that it returns names the caller, and ends, with the reason as
// its cause, if the credential is revoked or can no longer be confirmed. leave must follow.
func (k *Keyring) admit(ctx context.Context, authorization []string, r rule) (_ context.Context, leave func(), err error) {
	secret := secretIn(authorization)
	if secret == "" {
		return nil, nil, errNoSecret
	}
	// Looking up a hash tells a timing observer nothing of any secret.
	sum := sha256.Sum256([]byte(secret))
	if now := k.secrets.keys.Load(); subtle.ConstantTimeCompare(sum[:], now.root[:]) == 1 {
		ctx, end := context.WithCancelCause(context.WithValue(ctx, callerKey{}, callerWith(sum, rules.RootName, tampv1.Role_ROLE_ADMIN)))
		unwatch := context.AfterFunc(now.rootValid.ctx, func() { end(errRootReplaced) })
		return ctx, func() { unwatch(); end(nil) }, nil
	}
	v, err := k.find(ctx, sum, r)
	if err != nil {
		return nil, nil, err
	}
	if refusal := v.holder.refusal(r); refusal != nil {
		return nil, nil, denial(codes.PermissionDenied, refusal.Reason)
	}
	ctx, end := context.WithCancelCause(context.WithValue(ctx, callerKey{}, v.holder.Caller))
	unwatch := context.AfterFunc(v.holder.ctx, func() { end(context.Cause(v.holder.ctx)) })
	unwatchList := context.AfterFunc(v.confirmed.ctx, func() {
		if r.needsFreshList() {
			end(errUnconfirmed)
		}
	})
	return ctx, func() { unwatch(); unwatchList(); end(nil) }, nil
}

// secretIn takes a bearer token, or the password that a browser asked for.
func secretIn(authorization []string) string {
	if len(authorization) != 1 {
		return ""
	}
	if scheme, token, _ := strings.Cut(authorization[0], " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := (&http.Request{Header: http.Header{"Authorization": authorization}}).BasicAuth()
	return strings.TrimSpace(password)
}

// ServerOptions put the check before every call of a gRPC server. The server must serve them all as streams, so that the
// check comes before the request is read. A plain call is refused.
func (k *Keyring) ServerOptions() []grpc.ServerOption {
	refuse := func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, status.Error(codes.Internal, "this call is not registered as a stream")
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(refuse), grpc.ChainStreamInterceptor(k.checkStream)}
}

func (k *Keyring) checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	var caller Caller
	change := k.changeOf(stream.Context(), info.FullMethod)
	defer func() { change.answer(caller, err) }()
	ctx, leave, err := k.admit(stream.Context(), metadata.ValueFromIncomingContext(stream.Context(), "authorization"), methodRules[info.FullMethod])
	if err != nil {
		return err
	}
	defer leave()
	ctx, caller = context.WithValue(ctx, keyringKey{}, k), CallerOf(ctx)
	// Only returning ends a stream whose handler is blocked on the client, so the handler gets its own goroutine.
	done := make(chan error, 1)
	go func() { done <- handler(service, admittedStream{stream, ctx, caller, change, k.secrets}) }()
	select {
	case err = <-done:
		if err == nil || ctx.Err() == nil {
			return err
		}
	case <-ctx.Done():
	}
	return whyEnded(ctx, info.FullMethod)
}

// denial states that a call was not carried out.
func denial(code codes.Code, reason string) error {
	return codec.Refused(code, &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_DENIED, Reason: reason})
}

// whyEnded is for a call that was under way, and so may yet be carried out. It never states a refusal.
func whyEnded(ctx context.Context, method string) error {
	st, ok := status.FromError(context.Cause(ctx))
	switch {
	case !ok:
		return status.FromContextError(ctx.Err()).Err()
	// The end of a session is no answer to its calls, and a poll's job is handed back.
	case st.Code() != codes.Unauthenticated, method == tampv1.Tamp_Session_FullMethodName, method == tampv1.Tamp_Poll_FullMethodName:
		return status.Error(st.Code(), st.Message())
	}
	return status.Errorf(codes.Unavailable, "the call may or may not have been applied, since it was ended: %s", st.Message())
}

type admittedStream struct {
	grpc.ServerStream
	ctx     context.Context
	caller  Caller
	change  *Change
	secrets *Secrets
}

func (s admittedStream) Context() context.Context { return s.ctx }

func (s admittedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if weighed, ok := request.(*codec.Weighed); ok {
		if !weighed.Decoded {
			return nil // Its receiver refuses it.
		}
		request = weighed.Message
	}
	s.change.ask(s.caller, request)
	return cmp.Or(s.caller.confineRequest(request), s.secrets.refuseRootsSecret(request))
}

// Pages puts the check before every page of a mux.
func (k *Keyring) Pages(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, pattern := mux.Handler(r)
		if pattern == readyPattern && !k.view(digest{}).fresh() {
			http.Error(w, "This node has not confirmed the credentials with any shard. See tamp status.", http.StatusServiceUnavailable)
			return
		}
		if pageRules[pattern] != public {
			ctx, leave, err := k.admit(r.Context(), r.Header.Values("Authorization"), pageRules[pattern])
			if err != nil {
				refusePage(w, r, status.Convert(err))
				return
			}
			defer leave()
			if caller := CallerOf(ctx); pageRules[pattern]&anyScope == 0 && caller.Tables != "" {
				refusePage(w, r, status.Convert(caller.confineRequest(nil)))
				return
			}
			if pattern == callsPattern {
				// The gRPC server ends these itself, with the reason, which a context that ended first would hide.
				ctx = context.WithValue(r.Context(), callerKey{}, CallerOf(ctx))
			}
			r = r.WithContext(ctx)
		}
		mux.ServeHTTP(w, r)
	})
}

func refusePage(w http.ResponseWriter, r *http.Request, st *status.Status) {
	code := http.StatusServiceUnavailable
	switch st.Code() {
	case codes.Unauthenticated:
		challenge := `Basic realm="Tamp: any user name, and a credential as the password"`
		if r.Header.Get("Sec-Fetch-Dest") == "empty" {
			challenge = "Bearer" // A browser would otherwise prompt at each of the dashboard's requests.
		}
		w.Header().Set("WWW-Authenticate", challenge)
		code = http.StatusUnauthorized
	case codes.PermissionDenied:
		code = http.StatusForbidden
	}
	if !strings.HasPrefix(r.URL.Path, callsPattern) {
		http.Error(w, st.Message(), code)
		return
	}
	// A call's client goes by the refusal in the body, since a proxy can give any status.
	body, _ := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(st.Proto())
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_, _ = w.Write(body)
}

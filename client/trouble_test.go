package client

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestADeadNodeDoesNotHideWhatALiveOneSaid(t *testing.T) {
	c, err := New(Config{Addresses: []string{"127.0.0.1:1", "127.0.0.1:2"}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	answers := []string{"shard 1 did not answer", `connection error: desc = "connection refused"`}
	err = c.retry(ctx, func(context.Context, *node, func()) error {
		if len(answers) == 0 {
			cancel()
			return ctx.Err()
		}
		defer func() { answers = answers[1:] }()
		return status.Error(codes.Unavailable, answers[0])
	})
	if err == nil || !strings.Contains(err.Error(), "shard 1 did not answer") {
		t.Error(err)
	}
}

package store

import (
	"context"
	"os"
	"path/filepath"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// This file keeps, or refuses, the conditions of S3 that versitygw would not keep.

// refuseConditionalCopy refuses a condition on a copy's target, which versitygw would ignore.
func refuseConditionalCopy(ctx fiber.Ctx) error {
	if ctx.Get("X-Amz-Copy-Source") == "" || ctx.Get("If-Match") == "" && ctx.Get("If-None-Match") == "" {
		return ctx.Next()
	}
	refusal := s3err.GetAPIError(s3err.ErrNotImplemented)
	refusal.Description = "This store takes no If-Match or If-None-Match on a copy."
	return ctx.Status(refusal.HTTPStatusCode).Send(refusal.XMLBody(utils.EnsureRequestIDs(ctx)))
}

// holdOffDeletes keeps a delete from falling between the check of a write's If-Match and the write itself.
// Both would then succeed, and the object would be there, which no order of the two allows.
func (b *backend) holdOffDeletes(bucket, key, ifMatch *string) (release func()) {
	if ifMatch == nil {
		return func() {}
	}
	lock := &b.matching[b.moveLockOf(filepath.Join(aws.ToString(bucket), aws.ToString(key)))]
	lock.Lock()
	return lock.Unlock
}

// ofOneVersion repeats a read of versitygw's that an overwrite has overlapped. Such a read goes to the file by its name
// several times, and could give one version's bytes under another's ETag.
func ofOneVersion[T any](ctx context.Context, bucket, key *string, read func() (*T, error), discard func(*T)) (*T, error) {
	path := filepath.Join(aws.ToString(bucket), aws.ToString(key))
	for ctx.Err() == nil {
		// While the file is open, no later one can get its number.
		held, absent := os.Open(path)
		out, err := read()
		if absent != nil && (err != nil || !gone(absent)) {
			return out, err
		}
		if absent == nil {
			before, failed := held.Stat()
			after, lost := os.Stat(path)
			if _ = held.Close(); failed != nil || lost == nil && os.SameFile(before, after) {
				return out, err
			}
		}
		if err == nil {
			discard(out)
		}
	}
	return nil, ctx.Err()
}

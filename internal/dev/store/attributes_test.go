package store_test

import (
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestAnObjectKeepsItsLatestTypeAndItsChecksum(t *testing.T) {
	c, ctx := connect(t, storetest.Start(t), storetest.SecretKey), t.Context()
	const usual = "application/octet-stream"
	// The check value of CRC-64/NVME.
	const body, crc = "123456789", "rosUhgp5mIg="
	check := func(want string) {
		t.Helper()
		info, err := c.StatObject(ctx, storetest.Bucket, "a", minio.StatObjectOptions{Checksum: true})
		if err != nil || info.ContentType != want || info.ChecksumCRC64NVME != crc {
			t.Fatalf("got type %q and checksum %q (%v), want %q and %q", info.ContentType, info.ChecksumCRC64NVME, err, want, crc)
		}
	}
	for _, kind := range []string{usual, "text/plain", usual} {
		options := minio.PutObjectOptions{ContentType: kind, DisableContentSha256: true}
		if _, err := c.PutObject(ctx, storetest.Bucket, "a", strings.NewReader(body), int64(len(body)), "", "", options); err != nil {
			t.Fatal(err)
		}
		check(kind)
	}
	// A copy onto itself changes the attributes in place.
	for _, kind := range []string{"text/plain", usual} {
		to := minio.CopyDestOptions{Bucket: storetest.Bucket, Object: "a", ReplaceMetadata: true, ContentType: kind}
		if _, err := c.Client.CopyObject(ctx, to, minio.CopySrcOptions{Bucket: storetest.Bucket, Object: "a"}); err != nil {
			t.Fatal(err)
		}
		check(kind)
	}
}

package store

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	gateway "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"
)

func (b *backend) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, err error) {
	bucket, key, err := b.copySource(in.CopySource)
	if err != nil {
		return out, err
	}
	// Asked for another checksum of an object that is copied onto itself, versitygw would record that of no bytes.
	var algorithm types.ChecksumAlgorithm
	if bucket == aws.ToString(in.Bucket) && key == aws.ToString(in.Key) {
		algorithm, in.ChecksumAlgorithm = in.ChecksumAlgorithm, ""
	}
	err = b.publish(in.Bucket, in.Key, nil, func() (err error) {
		if out, err = b.Posix.CopyObject(ctx, in); err != nil || algorithm == "" {
			return err
		}
		return b.recordChecksum(bucket, key, algorithm, out.CopyObjectResult)
	})
	return out, err
}

// copySource returns the object that a header names, which is then a file.
func (b *backend) copySource(header *string) (bucket, key string, err error) {
	if bucket, key, _, err = gateway.ParseCopySource(aws.ToString(header)); err == nil {
		err = checkReadable(key)
	}
	if err == nil {
		err = b.asFile(bucket, key)
	}
	return bucket, key, err
}

// recordChecksum sums an object, and puts that sum in its attributes and in result.
func (b *backend) recordChecksum(bucket, key string, algorithm types.ChecksumAlgorithm, result *s3response.CopyObjectResult) error {
	b.reading <- struct{}{}
	defer func() { <-b.reading }()
	file, err := os.Open(filepath.Join(bucket, key))
	if err != nil {
		return err
	}
	defer file.Close()
	summed, err := utils.NewHashReader(file, "", utils.HashType(strings.ToLower(string(algorithm))))
	if err == nil {
		_, err = io.Copy(io.Discard, summed)
	}
	if err != nil {
		return err
	}
	// Both structures name their fields after the algorithms.
	name, whole := string(algorithm), string(types.ChecksumTypeFullObject)
	recorded, _ := json.Marshal(map[string]string{"Algorithm": name, "Type": whole, name: summed.Sum()})
	answered, _ := json.Marshal(map[string]string{"ChecksumType": whole, "Checksum" + name: summed.Sum()})
	if err := (shortAttributes{}).XattrMeta.StoreAttribute(file, bucket, key, checksumsAttribute, recorded); err != nil {
		return err
	}
	return json.Unmarshal(answered, result)
}

package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/s3response"
)

const (
	// The first two are versitygw's names.
	typeAttribute      = "content-type"
	checksumsAttribute = "checksums"
	crcAttribute       = "crc"

	usualType = "application/octet-stream"
)

// shortAttributes keeps an ordinary object's attributes within the 88 bytes that an ext4 inode has for them.
// As versitygw writes them they need a block of their own, which each PUT must write and each delete free. On
// a disk that is told of freed blocks, syncs queue behind that. Nothing is lost: they read back as they were.
type shortAttributes struct{ meta.XattrMeta }

func (s shortAttributes) StoreAttribute(staged *os.File, bucket, object, name string, value []byte) error {
	// Only a staged file is sure to have no older value, which would hide a shortened one.
	if staged != nil && name == typeAttribute && string(value) == usualType {
		return nil
	}
	if staged != nil && name == checksumsAttribute {
		var sums s3response.Checksum
		if json.Unmarshal(value, &sums) == nil && sums.CRC64NVME != nil {
			if usual, err := usualChecksums(*sums.CRC64NVME); err == nil && bytes.Equal(value, usual) {
				name, value = crcAttribute, []byte(*sums.CRC64NVME)
			}
		}
	}
	return s.XattrMeta.StoreAttribute(staged, bucket, object, name, value)
}

func (s shortAttributes) RetrieveAttribute(file *os.File, bucket, object, name string) ([]byte, error) {
	value, err := s.XattrMeta.RetrieveAttribute(file, bucket, object, name)
	if !errors.Is(err, meta.ErrNoSuchKey) {
		return value, err
	}
	switch name {
	case typeAttribute:
		return []byte(usualType), nil
	case checksumsAttribute:
		if value, err = s.XattrMeta.RetrieveAttribute(file, bucket, object, crcAttribute); err == nil {
			return usualChecksums(string(value))
		}
	}
	return nil, err
}

// usualChecksums is what versitygw records of an object whose writer asked for no other checksum.
func usualChecksums(crc string) ([]byte, error) {
	return json.Marshal(s3response.Checksum{Algorithm: types.ChecksumAlgorithmCrc64nvme, Type: types.ChecksumTypeFullObject, CRC64NVME: &crc})
}

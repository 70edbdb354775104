package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/s3response"
)

const (
	// These are versitygw's names.
	etagAttribute      = "etag"
	uploadAttribute    = "mp-metadata"
	keyAttribute       = "objname"
	typeAttribute      = "content-type"
	checksumsAttribute = "checksums"

	crcAttribute = "crc"

	usualType = "application/octet-stream"
	// A record that starts so is what versitygw's own copy of an object onto itself left. It has the sum of no bytes.
	unnamedChecksum = `{"Algorithm":"","Type":"",`
)

// attributes stores objects' attributes for versitygw, and syncs each new file before it gets its name. So a name never
// leads to bytes that a power cut could take. The attributes are the last thing that versitygw writes, and a copy or a
// completion offers no other place for that sync.
type attributes struct {
	shortAttributes
	sync func(staged *os.File) error
}

func (a attributes) StoreAttribute(staged *os.File, bucket, object, name string, value []byte) error {
	err := a.shortAttributes.StoreAttribute(staged, bucket, object, name, value)
	if err == nil && staged != nil && (name == etagAttribute || name == uploadAttribute) {
		return a.sync(staged)
	}
	return err
}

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
		if json.Unmarshal(value, &sums) == nil {
			crc := aws.ToString(cmp.Or(sums.CRC32C, sums.CRC64NVME))
			if usual, err := usualChecksums(crc); err == nil && bytes.Equal(value, usual) {
				name, value = crcAttribute, []byte(crc)
			}
		}
	}
	return s.XattrMeta.StoreAttribute(staged, bucket, object, name, value)
}

func (s shortAttributes) RetrieveAttribute(file *os.File, bucket, object, name string) ([]byte, error) {
	value, err := s.XattrMeta.RetrieveAttribute(file, bucket, object, name)
	if err == nil && name == checksumsAttribute && bytes.HasPrefix(value, []byte(unnamedChecksum)) {
		return nil, meta.ErrNoSuchKey
	}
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

// A CRC32C takes this many characters of base64, and a CRC64NVME more.
const crc32cLength = 8

// usualChecksums is what versitygw records of an object with one CRC: the CRC32C that Tamp sends, or else the default CRC64NVME.
func usualChecksums(crc string) ([]byte, error) {
	if len(crc) == crc32cLength {
		return json.Marshal(s3response.Checksum{Algorithm: types.ChecksumAlgorithmCrc32c, Type: types.ChecksumTypeFullObject, CRC32C: &crc})
	}
	return json.Marshal(s3response.Checksum{Algorithm: types.ChecksumAlgorithmCrc64nvme, Type: types.ChecksumTypeFullObject, CRC64NVME: &crc})
}

package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A framed file is a header and blocks, the last of them empty. Numbers are big-endian.
//
//	header: magic [8]byte, version uint32, checksum uint32
//	block:  length uint32, checksum uint32, payload [length]byte
//
// Each checksum is a CRC-32C that continues from the one before, so blocks cannot change places.
// The header has its own, so that damage to the version is not taken for a newer format.
const (
	// Version 2 has the framing of version 1. It keeps a release of level 0 from reading what is inside.
	formatVersion  = 2
	magicBytes     = 8
	headerBytes    = magicBytes + 8
	blockHeadBytes = 8
	maxBlockBytes  = 1 << 20
)

var (
	// ErrCorrupt marks stored data that is damaged or missing.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrNewerFormat marks intact data that this build cannot read. It is never set aside.
	ErrNewerFormat = errors.New("the data was written by a newer Tamp; run that version")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, args...))
}

func checkVersion(version uint32) error {
	if version > formatVersion {
		return fmt.Errorf("format %d is past format %d: %w", version, formatVersion, ErrNewerFormat)
	}
	return nil
}

// WriteFramed writes content to w as a whole framed file.
func WriteFramed(w io.Writer, magic string, content io.WriterTo) error {
	header := binary.BigEndian.AppendUint32([]byte(magic), formatVersion)
	sum := crc32.Checksum(header, castagnoli)
	if _, err := w.Write(binary.BigEndian.AppendUint32(header, sum)); err != nil {
		return err
	}
	f := &frameWriter{w: w, sum: sum, block: make([]byte, blockHeadBytes)}
	if _, err := content.WriteTo(f); err != nil {
		return err
	}
	if len(f.block) > blockHeadBytes {
		if err := f.flush(); err != nil {
			return err
		}
	}
	return f.flush()
}

type frameWriter struct {
	w     io.Writer
	sum   uint32
	block []byte // Room for the block's head, then its payload so far.
}

func (f *frameWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), blockHeadBytes+maxBlockBytes-len(f.block))
		f.block, rest = append(f.block, rest[:n]...), rest[n:]
		if len(f.block) == blockHeadBytes+maxBlockBytes {
			if err := f.flush(); err != nil {
				return len(p) - len(rest), err
			}
		}
	}
	return len(p), nil
}

func (f *frameWriter) flush() error {
	payload := f.block[blockHeadBytes:]
	binary.BigEndian.PutUint32(f.block, uint32(len(payload)))
	f.sum = blockSum(f.sum, f.block[:4], payload)
	binary.BigEndian.PutUint32(f.block[4:], f.sum)
	_, err := f.w.Write(f.block)
	f.block = f.block[:blockHeadBytes]
	return err
}

func blockSum(previous uint32, length, payload []byte) uint32 {
	return crc32.Update(crc32.Update(previous, castagnoli, length), castagnoli, payload)
}

// ReadFramed gives a framed file's content to consume, which sees only verified bytes.
// It verifies the rest of the file too, and a fault of the file outranks what consume made of it.
func ReadFramed(r io.Reader, magic string, consume func(io.Reader) error) error {
	var header [headerBytes]byte
	if err := readFull(r, header[:]); err != nil {
		return err
	}
	sum := crc32.Checksum(header[:headerBytes-4], castagnoli)
	if string(header[:magicBytes]) != magic || sum != binary.BigEndian.Uint32(header[headerBytes-4:]) {
		return corrupt("bad file header")
	}
	if err := checkVersion(binary.BigEndian.Uint32(header[magicBytes:])); err != nil {
		return err
	}
	f := &frameReader{r: r, sum: sum}
	consumeErr := consume(f)
	if _, err := io.Copy(io.Discard, f); err != nil {
		return err
	}
	return consumeErr
}

// readMessage is ReadFramed for content that is one message.
func readMessage(from io.Reader, magic string, unmarshal func([]byte) error) error {
	return ReadFramed(from, magic, func(r io.Reader) error {
		data, err := io.ReadAll(r)
		return errors.Join(err, unmarshal(data))
	})
}

type frameReader struct {
	r      io.Reader
	sum    uint32
	buffer []byte
	unread []byte
	err    error
}

func (f *frameReader) Read(p []byte) (int, error) {
	if len(f.unread) == 0 && f.err == nil {
		f.unread, f.err = f.nextBlock()
	}
	if f.err != nil {
		return 0, f.err
	}
	n := copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, nil
}

func (f *frameReader) nextBlock() ([]byte, error) {
	var head [blockHeadBytes]byte
	if err := readFull(f.r, head[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(head[:])
	if length > maxBlockBytes {
		return nil, corrupt("a block claims %d bytes", length)
	}
	if int(length) > len(f.buffer) {
		f.buffer = make([]byte, length)
	}
	payload := f.buffer[:length]
	if err := readFull(f.r, payload); err != nil {
		return nil, err
	}
	f.sum = blockSum(f.sum, head[:4], payload)
	if f.sum != binary.BigEndian.Uint32(head[4:]) {
		return nil, corrupt("a block fails its checksum")
	}
	if length == 0 {
		return nil, io.EOF
	}
	return payload, nil
}

func readFull(r io.Reader, p []byte) error {
	_, err := io.ReadFull(r, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return corrupt("the file is cut short")
	}
	return err
}

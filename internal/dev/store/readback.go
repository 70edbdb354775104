package store

import (
	"encoding/base64"
	"hash/crc32"
	"io"
	"os"

	"github.com/gofiber/fiber/v3"
)

// readBackHeader, on a HEAD, asks for the CRC32C of the file as it is now, in place of the one that was recorded.
//
// A production store repairs or reports damage to the bytes behind a checksum. This one has a single copy on a
// plain disk, so the collector has it read an output before it deletes the inputs.
const readBackHeader = "Tamp-Read-Back"

func (f *front) readBack(ctx fiber.Ctx, path string) error {
	f.reading <- struct{}{}
	defer func() { <-f.reading }()
	file, err := os.Open(path)
	if err != nil {
		return errUnusual
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errUnusual
	}
	buffer, free := borrow(maxFrontWrite)
	defer free()
	sum := crc32.New(castagnoli)
	// The wrapper hides the file's WriteTo, which would not use the buffer.
	size, err := io.CopyBuffer(sum, struct{ io.Reader }{file}, buffer)
	if err != nil {
		return err
	}
	response := &ctx.Response().Header
	response.SetContentLength(int(size))
	response.Set(crcHeader, base64.StdEncoding.EncodeToString(sum.Sum(nil)))
	return nil
}

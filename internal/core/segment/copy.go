package segment

import (
	"fmt"
	"io"
)

// Segments travel each after its ID, sum and size. A head of zeros ends them.
const travelHeadBytes = 20

// Send writes the segments that the recipient lacks. Each is verified first, so damage does not spread.
func (s *Set) Send(to io.Writer, recipientHas []uint64) error {
	has := make(map[ID]bool, len(recipientHas))
	for _, id := range recipientHas {
		has[ID(id)] = true
	}
	var data []byte
	for _, info := range s.Segments() {
		if has[info.ID] {
			continue
		}
		var err error
		if data, err = s.ReadSegment(info.ID, data); err != nil {
			return err
		}
		head := order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, uint64(info.ID)), info.Sum), info.Bytes)
		for _, part := range [][]byte{head, data} {
			if _, err := to.Write(part); err != nil {
				return err
			}
		}
	}
	_, err := to.Write(make([]byte, travelHeadBytes))
	return err
}

// Receive reads exactly what Send wrote, and gives each verified segment to keep.
func Receive(from io.Reader, keep func(Info, []byte) error) error {
	for {
		var head [travelHeadBytes]byte
		if _, err := io.ReadFull(from, head[:]); err != nil {
			return unexpected(err)
		}
		info := Info{ID: ID(order.Uint64(head[:])), Sum: order.Uint64(head[8:]), Bytes: order.Uint32(head[16:])}
		if info.ID == 0 {
			return nil
		}
		if info.Bytes > headBytes+maxItemBytes {
			return fmt.Errorf("%w: %v claims %d bytes", ErrDamaged, info.ID, info.Bytes)
		}
		data := make([]byte, info.Bytes)
		if _, err := io.ReadFull(from, data); err != nil {
			return unexpected(err)
		}
		if err := info.Verify(data); err != nil {
			return err
		}
		if err := keep(info, data); err != nil {
			return err
		}
	}
}

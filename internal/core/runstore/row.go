package runstore

import (
	"encoding/binary"
	"strings"
)

// A saved index is its height and its number of nodes, in a byte each, then where each node's entry starts, and then the
// entries. So a search reads only those that it compares.
const indexHeadBytes, offsetBytes = 2, 4

// A row is the nodes of one index, either in memory or as a saved item.
type row struct {
	nodes []node
	item  string
}

func packIndex(height int, nodes []node) string {
	head := append(make([]byte, 0, indexHeadBytes+maxFanOut*offsetBytes), byte(height), byte(len(nodes)))
	size := indexHeadBytes + len(nodes)*offsetBytes
	for i := range nodes {
		head = binary.LittleEndian.AppendUint32(head, uint32(size))
		size += len(nodes[i].data)
	}
	var item strings.Builder
	item.Grow(size)
	item.Write(head)
	for i := range nodes {
		item.WriteString(nodes[i].data)
	}
	return item.String()
}

func (r row) len() int {
	if r.item == "" {
		return len(r.nodes)
	}
	return int(r.item[1])
}

// entry returns a reader of a saved node's entry.
func (r row) entry(i int) Reader {
	offset := r.item[indexHeadBytes+i*offsetBytes:][:offsetBytes]
	return firstRecord(r.item[binary.LittleEndian.Uint32([]byte(offset)):])
}

func nodeOf(entry Reader) node {
	return node{page: page{last: entry.Place(), data: entry.s, sum: entry.Fixed64()}, saved: true}
}

func (r row) node(i int) node {
	if r.item == "" {
		return r.nodes[i]
	}
	return nodeOf(r.entry(i))
}

// search returns the first node that ends at or after a place, or their number.
func (r row) search(at *Place) int {
	low, high := 0, r.len()
	// Most changes and listings are of the newest cells.
	for middle := max(high-2, 0); low < high; middle = (low + high) / 2 {
		if r.endsBefore(middle, at) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (r row) endsBefore(i int, at *Place) bool {
	if r.item == "" {
		return r.nodes[i].last.before(at)
	}
	entry := r.entry(i)
	last := entry.Place()
	return last.before(at)
}

// unpacked returns a copy of the nodes, with room for a few more.
func (r row) unpacked() []node {
	nodes := append(make([]node, 0, r.len()+2), r.nodes...)
	for i := len(nodes); i < r.len(); i++ {
		// Keys that share a label compare without reading it.
		if nodes = append(nodes, r.node(i)); i > 0 && nodes[i].last.Partition == nodes[i-1].last.Partition {
			nodes[i].last.Partition = nodes[i-1].last.Partition
		}
	}
	return nodes
}

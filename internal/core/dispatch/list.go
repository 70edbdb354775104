package dispatch

// A cellList is a doubly linked list whose links are in its cells, so that joining one allocates nothing.
type cellList struct {
	front, back *cell
	len         int
	// Which of a cell's links it uses.
	kind listKind
}

type listKind uint8

const (
	inTurns listKind = iota
	inTimers
	listKinds
)

type links struct {
	previous, next *cell
	listed         bool
}

func (l *cellList) has(c *cell) bool { return c.links[l.kind].listed }

// pushBack adds a cell, or moves it to the back.
func (l *cellList) pushBack(c *cell) {
	l.remove(c)
	c.links[l.kind] = links{previous: l.back, listed: true}
	if l.back == nil {
		l.front = c
	} else {
		l.back.links[l.kind].next = c
	}
	l.back = c
	l.len++
}

// pushFront adds a cell, or moves it to the front.
func (l *cellList) pushFront(c *cell) {
	l.remove(c)
	c.links[l.kind] = links{next: l.front, listed: true}
	if l.front == nil {
		l.back = c
	} else {
		l.front.links[l.kind].previous = c
	}
	l.front = c
	l.len++
}

// remove takes a cell out, if it is there.
func (l *cellList) remove(c *cell) {
	own := c.links[l.kind]
	if !own.listed {
		return
	}
	if own.previous == nil {
		l.front = own.next
	} else {
		own.previous.links[l.kind].next = own.next
	}
	if own.next == nil {
		l.back = own.previous
	} else {
		own.next.links[l.kind].previous = own.previous
	}
	c.links[l.kind] = links{}
	l.len--
}

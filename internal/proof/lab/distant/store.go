package distant

import (
	"encoding/xml"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	bucket = "tamp"
	// Tamp sends no more in one request.
	maxBodyBytes = 1 << 30
)

// A Store serves one bucket on loopback.
type Store struct {
	model   Model
	limiter limiter
	bill    bill
	server  http.Server
	address string
	watcher atomic.Pointer[Watcher]
	joined  joinedParts
	// refused has the bits of the share of requests that get SlowDown whatever their rate.
	refused atomic.Uint64

	mu      sync.RWMutex
	objects btree.Map[string, *object]
	zeros   []byte // See Pretend.
	uploads map[string]*upload
}

// Start serves an empty store on a free port.
func Start(model Model) (*Store, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &Store{model: model, address: listener.Addr().String(), uploads: map[string]*upload{}}
	s.limiter.model, s.bill.byCaller, s.server.Handler = model, map[string]*Usage{}, http.HandlerFunc(s.serve)
	go func() { _ = s.server.Serve(listener) }() // It ends at Close.
	return s, nil
}

// Config returns the store's address, as a cluster's settings have it.
func (s *Store) Config() *tampv1.Store {
	return &tampv1.Store{Endpoint: "http://" + s.address, Region: "us-east-1", Bucket: bucket}
}

// Partitions returns how many folders or ranges have an allowance of their own.
func (s *Store) Partitions() int { return s.limiter.count() }

// RefuseAtRandom has this share of all requests answered with SlowDown from now on, as in an incident. 0 ends that.
func (s *Store) RefuseAtRandom(share float64) { s.refused.Store(math.Float64bits(share)) }

// Close drops every connection.
func (s *Store) Close() error { return s.server.Close() }

// A call is a request whose body has arrived.
type call struct {
	http.ResponseWriter
	*http.Request
	began time.Time
	key   string
	query url.Values
	body  []byte
	// doomed has the keys of a delete, and sent counts the bytes of an object that went out.
	doomed []string
	sent   int
}

// A refusal is one of S3's errors.
type refusal struct {
	XMLName xml.Name `xml:"Error"`
	status  int
	Code    string
}

func (r *refusal) Error() string { return r.Code }

var (
	errSlowDown       = &refusal{status: http.StatusServiceUnavailable, Code: "SlowDown"}
	errNoSuchBucket   = &refusal{status: http.StatusNotFound, Code: "NoSuchBucket"}
	errNoSuchKey      = &refusal{status: http.StatusNotFound, Code: "NoSuchKey"}
	errNoSuchUpload   = &refusal{status: http.StatusNotFound, Code: "NoSuchUpload"}
	errBadDigest      = &refusal{status: http.StatusBadRequest, Code: "BadDigest"}
	errInvalidPart    = &refusal{status: http.StatusBadRequest, Code: "InvalidPart"}
	errMalformed      = &refusal{status: http.StatusBadRequest, Code: "MalformedXML"}
	errNotImplemented = &refusal{status: http.StatusNotImplemented, Code: "NotImplemented"}
)

func (s *Store) serve(w http.ResponseWriter, r *http.Request) {
	// Tamp's client sends Amazon's S3 fewer requests than it does a server that it does not know.
	w.Header().Set("Server", "AmazonS3")
	var refused *refusal
	if err := s.answer(&call{ResponseWriter: w, Request: r, began: time.Now(), query: r.URL.Query()}); errors.As(err, &refused) {
		w.WriteHeader(refused.status)
		_ = xml.NewEncoder(w).Encode(refused) // The caller may have gone.
	} else if err != nil {
		panic(http.ErrAbortHandler)
	}
}

// answer waits, and then acts. So a write whose caller has given up still lands, as it may on S3.
func (s *Store) answer(c *call) error {
	name, key, _ := strings.Cut(strings.TrimPrefix(c.URL.Path, "/"), "/")
	c.key = key
	kind, act := s.route(c)
	switch {
	case name != bucket:
		return errNoSuchBucket
	case act == nil || c.ContentLength < 0 || c.ContentLength > maxBodyBytes || c.Request.Header.Get("Content-Encoding") != "":
		return errNotImplemented
	}
	c.body = make([]byte, c.ContentLength)
	if _, err := s.pacer().move(c.body, func(piece []byte) (int, error) { return io.ReadFull(c.Body, piece) }); err != nil {
		return err
	}
	charged := []string{c.key + c.query.Get("prefix")}
	if kind == kindDelete && !c.query.Has("uploadId") {
		if err := c.findDoomed(); err != nil {
			return err
		}
		charged = c.doomed
	}
	admitted := rand.Float64() >= math.Float64frombits(s.refused.Load()) && s.limiter.admit(time.Now(), kind.writes(), charged...)
	time.Sleep(s.model.wait())
	_, caller, _ := strings.Cut(c.Request.Header.Get("Authorization"), "Credential=")
	caller, _, _ = strings.Cut(caller, "/")
	if !admitted {
		s.bill.add(caller, func(u *Usage) { u.Throttled++ })
		return errSlowDown
	}
	s.bill.add(caller, func(u *Usage) {
		u.Requests[string(kind)]++
		if u.DeletedKeys += uint64(len(c.doomed)); kind == kindPut {
			u.BytesWritten += uint64(len(c.body))
		}
	})
	err := act(c)
	s.bill.add(caller, func(u *Usage) { u.BytesRead += uint64(c.sent) })
	return err
}

func (s *Store) route(c *call) (kind, func(*call) error) {
	ofUpload := c.query.Has("uploadId")
	switch method := c.Method; {
	case method == http.MethodGet && c.query.Has("uploads"):
		return kindList, s.listUploads
	case method == http.MethodGet && c.query.Has("list-type"):
		return kindList, s.list
	case method == http.MethodPost && c.query.Has("delete"), method == http.MethodDelete && !ofUpload:
		return kindDelete, s.delete
	case c.key == "":
	case method == http.MethodGet:
		return kindGet, s.get
	case method == http.MethodHead:
		return kindHead, s.get
	case method == http.MethodPut && ofUpload:
		return kindPut, s.putPart
	case method == http.MethodPut && c.Request.Header.Get(copyHeader) != "":
		return kindCopy, s.copy
	case method == http.MethodPut:
		return kindPut, s.put
	case method == http.MethodPost && c.query.Has("uploads"):
		return kindPost, s.begin
	case method == http.MethodPost && ofUpload:
		return kindPost, s.complete
	case method == http.MethodDelete:
		return kindDelete, s.abort
	}
	return "", nil
}

func (s *Store) pacer() *pacer { return &pacer{model: &s.model} }

func (c *call) set(header, value string) { c.ResponseWriter.Header().Set(header, value) }

func (c *call) reply(name string, document any) error {
	return xml.NewEncoder(c.ResponseWriter).EncodeElement(document, xml.StartElement{Name: xml.Name{Local: name}})
}

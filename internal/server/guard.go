package server

import (
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// guard keeps web pages of other origins from driving the node through a visitor's browser. A browser
// cannot reach the gRPC side, which needs HTTP/2: it speaks none without TLS, and with TLS is given HTTP/1.
func guard(next http.Handler, loopbackOnly bool) http.Handler {
	next = stateLengths(next, maxHeldAnswerBytes, maxHeldBytes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "frame-ancestors 'none'")
		switch {
		case loopbackOnly && !isLoopbackName((&url.URL{Host: r.Host}).Hostname()):
			// A page whose DNS name was pointed at loopback counts as same-origin, but sends its own name.
			http.Error(w, "This node listens on loopback and answers only to localhost or a loopback address.", http.StatusForbidden)
		case fromAnotherOrigin(r) && !opensDashboard(r):
			http.Error(w, "This node does not answer web pages of other origins.", http.StatusForbidden)
		case r.ContentLength != 0 && !isJSON(r.Header.Get("Content-Type")):
			// A page cannot send this type to another origin without a preflight, which is never granted.
			http.Error(w, "Send the body with Content-Type: application/json (curl --json).", http.StatusUnsupportedMediaType)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// fromAnotherOrigin differs from http.CrossOriginProtection in covering GET, since a listing or a
// profile is costly even when the page cannot read it.
func fromAnotherOrigin(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" && site != "same-origin" && site != "none" {
		return true
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return false
	}
	u, err := url.Parse(origin)
	return err != nil || u.Host == "" || u.Host != r.Host
}

// opensDashboard is true when someone follows a link to the page. It is static and only reads, it cannot be framed,
// and the page that linked to it cannot see into it.
func opensDashboard(r *http.Request) bool {
	return r.Method == http.MethodGet && r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Mode") == "navigate" && r.Header.Get("Sec-Fetch-Dest") == "document"
}

func isLoopbackName(host string) bool {
	addr, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && addr.IsLoopback()
}

func isJSON(contentType string) bool {
	media, _, err := mime.ParseMediaType(contentType)
	return err == nil && media == "application/json"
}

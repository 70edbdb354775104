package api

import (
	"fmt"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A certificate's expiry is announced this long before.
const expiryNotice = 30 * 24 * time.Hour

// Certificate is the first of a node's certificates to expire. The zero value means that the node is not secured.
type Certificate struct {
	Expiry time.Time
	File   string
	// Trouble completes a sentence about the node, if newer files cannot be used.
	Trouble string
}

// NoCertificate describes a node that is not secured.
func NoCertificate() Certificate { return Certificate{} }

// Warning completes a sentence about the node, or is empty while the expiry is far off.
func (c Certificate) Warning(now time.Time) string {
	if c.Expiry.IsZero() || c.Expiry.Sub(now) > expiryNotice {
		return ""
	}
	return fmt.Sprintf(`has a certificate, %s, that is valid only until %s. See "A certificate expires" in the runbook`,
		c.File, c.Expiry.UTC().Format("2006-01-02 15:04 MST"))
}

// Unfit says why this node should get no traffic, or returns "".
func (s *Service) Unfit() string {
	if c := s.certificate(); !c.Expiry.IsZero() && time.Now().After(c.Expiry) {
		return fmt.Sprintf("its certificate %s has expired, so new connections fail", c.File)
	}
	return s.node.Unfit()
}

// NodeStatus returns the node's own status, with what is known of its certificate.
func (s *Service) NodeStatus() *tampv1.NodeStatus {
	status := s.node.Status()
	s.watch.describe(status)
	certificate := s.certificate()
	if certificate.Expiry.IsZero() {
		return status
	}
	status.CertificateExpiryUnix, status.Unfit = certificate.Expiry.Unix(), s.Unfit()
	for _, warning := range []string{certificate.Warning(time.Now()), certificate.Trouble} {
		if warning != "" {
			status.Warnings = append(status.Warnings, warning)
		}
	}
	return status
}

package pki

import (
	"crypto/tls"
	"fmt"
	"time"
)

// CheckDates says why phones would refuse a certificate just now, if its dates are the reason.
func CheckDates(c *tls.Certificate) error {
	switch now := time.Now(); {
	case now.After(c.Leaf.NotAfter):
		return fmt.Errorf("expired on %s", c.Leaf.NotAfter.UTC().Format(time.DateTime+" MST"))
	case now.Before(c.Leaf.NotBefore):
		return fmt.Errorf("is not valid until %s", c.Leaf.NotBefore.UTC().Format(time.DateTime+" MST"))
	}
	return nil
}

// CheckRenewal refuses to replace a certificate that is valid now with one that is not. The present one may be nil.
func CheckRenewal(present, next *tls.Certificate) error {
	if present == nil || CheckDates(present) != nil {
		return nil
	}
	return CheckDates(next)
}

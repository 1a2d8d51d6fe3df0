package nameless

import (
	"errors"
	"net"
	"testing"
)

func TestOnlyTheHostsFileHasNames(t *testing.T) {
	_, err := net.LookupHost("replica.example")
	if failure, is := errors.AsType[*net.DNSError](err); !is || !failure.IsNotFound {
		t.Errorf("a made-up name gave %v", err)
	}
	if _, err := net.LookupHost("localhost"); err != nil {
		t.Error(err)
	}
}

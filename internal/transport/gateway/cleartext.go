package gateway

import (
	"crypto/tls"
	"io"
	"net"
)

// channel is the bytes of a connection, whether or not TLS protects them.
type channel interface {
	net.Conn
	Handshake() error
	ConnectionState() tls.ConnectionState
	// Abort closes the socket without a farewell.
	Abort()
}

// http2Preface is how a client begins if it knows that the server speaks HTTP/2. No method of HTTP/1.1 begins so.
const http2Preface = "PRI "

// cleartext is a channel with no TLS. Its first bytes tell which protocol the caller speaks.
type cleartext struct {
	net.Conn
	unread   []byte // of those
	protocol string
}

func (c *cleartext) Handshake() error {
	c.unread = make([]byte, len(http2Preface))
	n, err := io.ReadFull(c.Conn, c.unread)
	if c.unread = c.unread[:n]; err != nil {
		c.Abort()
	} else if string(c.unread) == http2Preface {
		c.protocol = http2Protocol
	}
	return err
}

func (c *cleartext) ConnectionState() tls.ConnectionState {
	return tls.ConnectionState{NegotiatedProtocol: c.protocol}
}

func (c *cleartext) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *cleartext) Abort() { c.Close() }

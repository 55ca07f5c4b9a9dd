package protocol

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"regexp"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A client saves a round trip by putting its hello in the upgrade request. The only header that a browser lets it set is
// the list of WebSocket subprotocols, so it offers two: Subprotocol, and the hello in the guise of another. A node that
// answers with Subprotocol has taken the hello.
const (
	Subprotocol = "levada"
	helloPrefix = "hello."

	MaxEarlyHelloBytes = 32 << 10
	maxOfferBytes      = 7500 // proxies commonly refuse a header of 8 KB
)

var throughToken = regexp.MustCompile(`^.*?"token":"[^"]*`)

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // it fails only for a bad level
	return w
}}

// OfferHello returns the subprotocols that carry the text of a hello, or nil if it is too long for a header.
//
// The text as far as the token is compressed by itself. Otherwise somebody who can choose a query's parameter, and see
// the length of the request, could guess the token piece by piece, as in the attack called CRIME.
func OfferHello(hello []byte) []string {
	if len(hello) > MaxEarlyHelloBytes {
		return nil
	}
	var deflated bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	secret := len(throughToken.Find(hello))
	w.Reset(&deflated)
	_, _ = w.Write(hello[:secret]) // a buffer takes everything
	_ = w.Flush()
	w.Reset(&deflated)
	_, _ = w.Write(hello[secret:])
	_ = w.Close()
	if offer := helloPrefix + base64.RawURLEncoding.EncodeToString(deflated.Bytes()); len(offer) <= maxOfferBytes {
		return []string{Subprotocol, offer}
	}
	return nil
}

// EarlyHello is a hello as an upgrade request carried it.
type EarlyHello string

// FindEarlyHello looks through the values of a request's Sec-WebSocket-Protocol. It returns "" if they have no hello.
func FindEarlyHello(headers []string) EarlyHello {
	for offer := range strings.SplitSeq(strings.Join(headers, ","), ",") {
		if encoded, ok := strings.CutPrefix(strings.TrimSpace(offer), helloPrefix); ok {
			return EarlyHello(encoded)
		}
	}
	return ""
}

var errEarlyHelloTooLong = errors.New("it is too long")

// Text decodes the hello. The work is bounded, whatever was sent.
func (h EarlyHello) Text() (text []byte, err error) {
	if len(helloPrefix)+len(h) > maxOfferBytes {
		return nil, errEarlyHelloTooLong
	}
	deflated, err := base64.RawURLEncoding.DecodeString(string(h))
	if err != nil {
		return nil, err
	}
	buffer := helloBuffers.Get().(*bytes.Buffer)
	defer helloBuffers.Put(buffer)
	buffer.Reset()
	inflating(deflated, func(from io.Reader) { _, err = buffer.ReadFrom(io.LimitReader(from, MaxEarlyHelloBytes+1)) })
	if buffer.Len() > MaxEarlyHelloBytes {
		return nil, errEarlyHelloTooLong
	}
	return bytes.Clone(buffer.Bytes()), err
}

var helloBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

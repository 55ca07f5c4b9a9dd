package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"
)

// A client id is 24 bytes in base64: its time of issue in seconds, random bytes, a mark of the installation, and a
// signature of those and the user. These are the ends of the fields.
const (
	timeEnd   = 4
	randomEnd = timeEnd + 6
	markEnd   = randomEnd + 2
	idBytes   = markEnd + 12
)

var (
	// ErrForeignClient is returned for an id that this installation did not issue. An honest client has one after the
	// app's database was made anew.
	ErrForeignClient = errors.New("this client id was not issued for this database")
	// ErrWrongUser is returned for an id that was issued to another user, or was changed.
	ErrWrongUser = errors.New("this client id was not issued to this user")
)

// IssueClient returns a new client id, which is of use only with a token of that user.
func IssueClient(secret []byte, user string, now time.Time) string {
	id := make([]byte, randomEnd, idBytes)
	binary.BigEndian.PutUint32(id, uint32(now.Unix()))
	rand.Read(id[timeEnd:])
	id = append(id, mark(secret)...)
	return base64.RawURLEncoding.EncodeToString(append(id, signature(secret, id, user)...))
}

// CheckClient returns when a client id was issued, if it was issued to that user.
func CheckClient(secret []byte, user, client string) (issued time.Time, err error) {
	// The decoder skips line breaks, so without this check one id would have many spellings, each with its own ledger.
	if len(client) != base64.RawURLEncoding.EncodedLen(idBytes) {
		return time.Time{}, ErrForeignClient
	}
	id, err := base64.RawURLEncoding.DecodeString(client)
	if err != nil || len(id) != idBytes || !bytes.Equal(id[randomEnd:markEnd], mark(secret)) {
		return time.Time{}, ErrForeignClient
	}
	// Devices have stored ids that earlier releases signed with the second key.
	signedBy := func(key []byte) bool { return hmac.Equal(id[markEnd:], signature(key, id[:markEnd], user)) }
	if !signedBy(secret) && !signedBy(append([]byte("successor "), secret...)) {
		return time.Time{}, ErrWrongUser
	}
	return time.Unix(int64(binary.BigEndian.Uint32(id)), 0), nil
}

func mark(secret []byte) []byte { return signature(secret, nil, "mark")[:markEnd-randomEnd] }

func signature(secret, head []byte, user string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(head)
	mac.Write([]byte(user))
	return mac.Sum(nil)[:idBytes-markEnd]
}

package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	databaseKey = "levada.database" // in the stream's metadata
	// lastHeader is the last whole version in the stream up to and with this message. Within an epoch it never falls,
	// because a message is stored only if the one before it is the one that its tailer expects.
	lastHeader = "Levada-Last"

	streamTimeout = 2 * time.Second
	checkTimeout  = 10 * time.Second
)

// durableStream is the JetStream stream in which the tailer stores every batch, for the nodes that are far behind. Its
// invariant is that the messages of one epoch are in the order of their versions, which store enforces and locate relies on.
// Any goroutine may use it.
type durableStream struct {
	jetStream jetstream.JetStream
	fetch     func(ctx context.Context, subject string, request []byte) (*nats.Msg, error) // from any server
	logger    *slog.Logger

	diskBytes      int64 // that each server may take
	maxAge         time.Duration
	wantedReplicas int // 0 for the default

	// existed says that this process has seen the stream. Only until then does a refusal to make it end the process.
	existed atomic.Bool
}

// maxBytes is the stream's bound. JetStream frees only whole files of up to 8 MiB, and has Raft's log beside them.
func (s *durableStream) maxBytes() int64 { return s.diskBytes - min(s.diskBytes/3, 48<<20) }

// ErrWrongLog means that the log belongs to another database.
var ErrWrongLog = errors.New("this log carries the changes of another database: " +
	"correct --log or --upstream, or, if that database is gone for good, delete the stream " + streamName)

// Check returns ErrWrongLog if the stream is another database's, or ErrUnfit if it cannot say whose it is. If the log does
// not answer it gives up and returns nil: a reader takes nothing from another epoch anyway.
func (l *Log) Check(ctx context.Context, database string) error {
	timeout, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	for {
		_, err := l.stream.config(timeout, database)
		switch {
		case err == nil, errors.Is(err, jetstream.ErrStreamNotFound):
			return nil
		case errors.Is(err, ErrWrongLog), errors.Is(err, ErrUnfit):
			return err
		case !sleep(timeout, retryPause):
			if ctx.Err() == nil {
				l.logger.Warn("JetStream does not answer; going on without it", "error", err)
			}
			return ctx.Err()
		}
	}
}

// Database returns the name of the database whose changes the log carries, or "" if it has none or does not answer.
func (l *Log) Database(ctx context.Context) string {
	config, _ := l.stream.config(ctx, "")
	return config.Metadata[databaseKey]
}

// config returns the stream's settings, or ErrWrongLog if the stream is not that database's.
func (s *durableStream) config(ctx context.Context, database string) (jetstream.StreamConfig, error) {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	stream, err := s.jetStream.Stream(ctx, streamName)
	if err != nil {
		return jetstream.StreamConfig{}, err
	}
	config := stream.CachedInfo().Config
	if config.Metadata[databaseKey] != database {
		return config, cmp.Or(checkVersion(s.jetStream.Conn()), ErrWrongLog)
	}
	s.existed.Store(true)
	return config, nil
}

// ensure creates the stream if it is missing.
func (s *durableStream) ensure(ctx context.Context, database string) error {
	if _, err := s.config(ctx, database); !errors.Is(err, jetstream.ErrStreamNotFound) {
		return err
	}
	if err := checkVersion(s.jetStream.Conn()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	replicas, err := s.create(ctx, s.newConfig(database, s.replicas(), nil))
	if err == nil {
		s.existed.Store(true)
		s.logger.Info("created the log's stream", "replicas", replicas)
	}
	return err
}

// setRetention leaves the stream as it is if JetStream refuses, since a stream that stores nothing fills Postgres's disk.
func (s *durableStream) setRetention(ctx context.Context, database string) error {
	config, err := s.config(ctx, database)
	if err != nil || config.MaxBytes == s.maxBytes() && config.MaxAge == s.maxAge {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	had := config.MaxBytes
	config.MaxBytes, config.MaxAge, config.Duplicates = s.maxBytes(), s.maxAge, 0
	_, err = s.jetStream.UpdateStream(ctx, config)
	if refusal, ok := errors.AsType[*jetstream.APIError](err); ok && refusal.Code != 503 {
		s.logger.Warn("JetStream refuses --log-mib, so the stream keeps its size", "mib", had>>20, "error", err)
		return nil
	}
	return err
}

// refusesStart reports whether an error of ensure should end the process.
func (s *durableStream) refusesStart(err error) bool {
	return errors.Is(err, ErrUnfit) && !s.existed.Load()
}

func (s *durableStream) newConfig(database string, replicas int, placement *jetstream.Placement) jetstream.StreamConfig {
	return jetstream.StreamConfig{
		Name: streamName, Subjects: []string{storedSubject + "*"}, Metadata: map[string]string{databaseKey: database},
		Storage: jetstream.FileStorage, Replicas: replicas, Placement: placement, AllowDirect: true,
		MaxBytes: s.maxBytes(), MaxAge: s.maxAge,
	}
}

func (s *durableStream) replicas() int {
	if s.wantedReplicas == 0 && s.jetStream.Conn().ConnectedClusterName() != "" {
		return 3
	}
	return s.wantedReplicas
}

// stored is a message of the stream. The zero value is none.
type stored struct {
	sequence uint64
	last     uint64
	data     []byte
}

// store appends a message if the epoch's last one still has that sequence, and returns the new one's.
func (s *durableStream) store(ctx context.Context, epoch string, previous, last uint64, data []byte) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	message := &nats.Msg{
		Subject: storedSubject + epoch, Data: data, Header: nats.Header{lastHeader: {strconv.FormatUint(last, 10)}},
	}
	ack, err := s.jetStream.PublishMsg(ctx, message,
		jetstream.WithExpectLastSequencePerSubject(previous), jetstream.WithRetryAttempts(0))
	if err != nil {
		return 0, err
	}
	return ack.Sequence, nil
}

// head returns the epoch's last message.
func (s *durableStream) head(ctx context.Context, epoch string) (stored, error) {
	return s.get(ctx, fmt.Sprintf(`{"last_by_subj":%q}`, storedSubject+epoch))
}

// byMajority returns the stream as it is read through the connection that stores. The server of the live batches may be cut off.
func (s *durableStream) byMajority() *durableStream {
	return &durableStream{fetch: func(ctx context.Context, subject string, request []byte) (*nats.Msg, error) {
		ctx, cancel := context.WithTimeout(ctx, streamTimeout)
		defer cancel()
		return s.jetStream.Conn().RequestWithContext(ctx, subject, request)
	}}
}

// from returns the epoch's first message at or after a sequence.
func (s *durableStream) from(ctx context.Context, epoch string, sequence uint64) (stored, error) {
	return s.get(ctx, fmt.Sprintf(`{"seq":%d,"next_by_subj":%q}`, sequence, storedSubject+epoch))
}

// get asks any replica. It goes round the client library, whose handle on a stream can only be had from a leader.
func (s *durableStream) get(ctx context.Context, request string) (stored, error) {
	reply, err := s.fetch(ctx, "$JS.API.DIRECT.GET."+streamName, []byte(request))
	if errors.Is(err, nats.ErrNoResponders) && s.jetStream != nil {
		return s.byMajority().get(ctx, request)
	} else if err != nil {
		return stored{}, err
	}
	if status := reply.Header.Get("Status"); status == "404" {
		return stored{}, nil
	} else if status != "" {
		return stored{}, fmt.Errorf("the stream answered %s %s", status, reply.Header.Get("Description"))
	}
	m := stored{data: reply.Data}
	m.last, _ = strconv.ParseUint(reply.Header.Get(lastHeader), 10, 64) // only a hint: the batches are verified
	m.sequence, err = strconv.ParseUint(reply.Header.Get(jetstream.SequenceHeader), 10, 64)
	return m, err
}

// locate returns the sequence from which to read for the commits after version, or 0 if the stream has none.
func (s *durableStream) locate(ctx context.Context, epoch string, version uint64) (uint64, error) {
	found, err := s.head(ctx, epoch)
	if err != nil || found.last <= version {
		return 0, err
	}
	if found, err = s.firstReaching(ctx, epoch, version+1, found); err != nil {
		return 0, err
	}
	if b, _, damage := parseBatch(found.data); damage == nil && b.part > 0 {
		found, err = s.firstReaching(ctx, epoch, b.after, found)
	}
	return found.sequence, err
}

// firstReaching searches for the first message whose last version is at least the given one, as found's is.
func (s *durableStream) firstReaching(ctx context.Context, epoch string, version uint64, found stored) (stored, error) {
	// Most readers are near the end, so the search starts there, with growing steps.
	for low, high, step := uint64(1), found.sequence, uint64(1); low < high; step = min(step*4, high) {
		middle := high - min(step, (high-low+1)/2)
		m, err := s.from(ctx, epoch, middle)
		switch {
		case err != nil:
			return found, err
		case m.sequence == 0: // a replica that lags
			return found, errors.New("the stream's replicas disagree")
		case m.last >= version:
			found, high = m, middle
		default:
			low = m.sequence + 1
		}
	}
	return found, nil
}

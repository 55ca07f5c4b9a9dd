package client

// A socket's reader goes on while the client is at work, until this much waits. Beyond it, the node sees the backlog.
const (
	maxInboxFrames = 4096
	maxInboxBytes  = 4 << 20
)

// frame is a message from a node. A binary one is a patch.
type frame struct {
	data   []byte
	binary bool
}

// inbox passes frames from a socket's reader to the goroutine that applies them. Showing and storing cost as much for
// one small patch as for many, so a client keeps up only if it takes all the patches that wait in one step.
type inbox struct {
	// batches holds at most one: a run of patches, or any other frame by itself.
	batches chan []frame
	most    int // frames in a batch
	bytes   int // of the latest batch; only the reader uses it
}

func newInbox(most int) *inbox { return &inbox{batches: make(chan []frame, 1), most: most} }

// put adds a frame to the batch that waits, or else waits until that has been taken.
func (in *inbox) put(f frame) {
	select {
	case batch := <-in.batches:
		if f.binary && batch[0].binary && len(batch) < in.most && in.bytes < maxInboxBytes {
			in.bytes += len(f.data)
			in.batches <- append(batch, f)
			return
		}
		in.batches <- batch
	default:
	}
	in.bytes = len(f.data)
	in.batches <- []frame{f}
}

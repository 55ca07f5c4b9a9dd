package protocol

// PieceQuery is the query parameter in which a client gives its Place.Piece, for a load balancer to choose a node by.
const PieceQuery = "piece"

// Place names the two nodes on which the clients that share rows with this one gather. It is only a hint, and never asks a
// connected client to move. Home and Second are as Error.Try, and either may be empty.
type Place struct {
	// Piece is opaque, and empty if the client shares rows with nobody in particular. Behind a load balancer, it leads to
	// one of the two nodes, and the same text backwards leads to the other.
	Piece  string `json:"piece,omitempty"`
	Home   string `json:"home,omitempty"`
	Second string `json:"second,omitempty"`
}

func (*Place) messageType() string { return "place" }

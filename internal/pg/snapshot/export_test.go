package snapshot

const IdleLooks = idleLooks

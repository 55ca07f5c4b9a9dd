package install

func (h *hostFunction) Name() string { return h.name }

var HostFunctions = hostFunctions
var InstallSQL = installSQL
var Released = released

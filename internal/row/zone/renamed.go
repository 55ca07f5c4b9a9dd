package zone

// renamed has the zones that the Unicode CLDR, and so most browsers and phones, know by a name that IANA has replaced.
// Some systems install only the present names, and old ones have only the former. Each name thus stands in for the
// other.
var renamed = [][2]string{
	{"Africa/Asmera", "Africa/Asmara"},
	{"America/Buenos_Aires", "America/Argentina/Buenos_Aires"},
	{"America/Catamarca", "America/Argentina/Catamarca"},
	{"America/Coral_Harbour", "America/Atikokan"},
	{"America/Cordoba", "America/Argentina/Cordoba"},
	{"America/Godthab", "America/Nuuk"},
	{"America/Indianapolis", "America/Indiana/Indianapolis"},
	{"America/Jujuy", "America/Argentina/Jujuy"},
	{"America/Louisville", "America/Kentucky/Louisville"},
	{"America/Mendoza", "America/Argentina/Mendoza"},
	{"Asia/Calcutta", "Asia/Kolkata"},
	{"Asia/Katmandu", "Asia/Kathmandu"},
	{"Asia/Rangoon", "Asia/Yangon"},
	{"Asia/Saigon", "Asia/Ho_Chi_Minh"},
	{"Atlantic/Faeroe", "Atlantic/Faroe"},
	{"Europe/Kiev", "Europe/Kyiv"},
	{"Pacific/Enderbury", "Pacific/Kanton"},
	{"Pacific/Ponape", "Pacific/Pohnpei"},
	{"Pacific/Truk", "Pacific/Chuuk"},
}

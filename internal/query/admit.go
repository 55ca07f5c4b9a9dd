package query

// Admit returns the error of the compiler's Policy for a request that has been parsed, if it has one.
func (u *User) Admit(r Request) error {
	if u.Policy == nil {
		return nil
	}
	clear(u.params)
	return u.Policy(r.template.text, r.values(u.params))
}

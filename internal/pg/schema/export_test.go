package schema

var Restrictions = restrictions

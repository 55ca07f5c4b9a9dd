package cell

const ArrayOverhead = arrayOverhead

var BaseKinds = baseKinds

const ElementOverhead = elementOverhead

var TextSQL = textSQL

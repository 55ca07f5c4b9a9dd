import 'dart:convert';
import 'dart:typed_data';

import 'fields.dart';
import 'types.dart';

// A field of the app's own that is named like a tag travels with a further $.
final _likeTag = RegExp(r'^\$+(bigint|bytes)$');

/// Gives the JSON of a mutator's arguments as a backend reads them.
String spellArguments(Object? value) => switch (value) {
  double(isFinite: false) => throw ArgumentError.value(value, 'args', 'JSON has no such number'),
  null || bool() || num() || String() => jsonEncode(value),
  BigInt() => jsonEncode({r'$bigint': '$value'}),
  Uint8List() => jsonEncode({r'$bytes': encodeBytes(value)}),
  DateTime() => jsonEncode(value.toUtc().toIso8601String()),
  Json() => _spellJson(value.text),
  Iterable<Object?>() => '[${value.map(spellArguments).join(',')}]',
  Map<Object?, Object?>() when value.keys.every((name) => name is String) =>
    '{${value.cast<String, Object?>().entries.map(_spellField).join(',')}}',
  _ => throw ArgumentError.value(value, 'args', 'give JSON, a BigInt, a Uint8List or a DateTime'),
};

String _spellField(MapEntry<String, Object?> field) =>
    '${jsonEncode(_likeTag.hasMatch(field.key) ? '\$${field.key}' : field.key)}:${spellArguments(field.value)}';

final _nameLikeTag = RegExp(r'([{,]\s*")(\$+(?:bigint|bytes)"\s*:)');

/// Leaves each number as it is spelled, since decoding would round it.
String _spellJson(String text) {
  jsonDecode(text); // throws unless it is one value
  return text.replaceAllMapped(_nameLikeTag, (match) => '${match[1]}\$${match[2]}');
}

/// Reads a mutator's arguments, or what it returned.
Object? decodeArguments(Object? value) => switch (value) {
  {r'$bigint': final String digits} => BigInt.parse(digits),
  {r'$bytes': final String text} => decodeBytes(text),
  List<Object?>() => value.map(decodeArguments).toList(),
  Fields() => {
    for (final MapEntry(key: name, :value) in value.entries)
      name.startsWith(r'$$') && _likeTag.hasMatch(name) ? name.substring(1) : name: decodeArguments(value),
  },
  _ => value,
};

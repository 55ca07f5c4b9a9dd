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

/// Reads a mutator's arguments, or what it returned. It does not recurse, since a user's JSON may be nested deeply.
Object? decodeArguments(Object? value) {
  final fills = <void Function()>[];
  Object? decode(Object? value) {
    switch (value) {
      case {r'$bigint': final String digits}:
        return BigInt.parse(digits);
      case {r'$bytes': final String text}:
        return decodeBytes(text);
      case List<Object?>():
        final list = <Object?>[];
        fills.add(() => list.addAll(value.map(decode)));
        return list;
      case Fields():
        final fields = <String, Object?>{};
        fills.add(() => value.forEach((name, field) => fields[_untagged(name)] = decode(field)));
        return fields;
    }
    return value;
  }

  final decoded = decode(value);
  while (fills.isNotEmpty) {
    fills.removeLast()();
  }
  return decoded;
}

String _untagged(String name) => name.startsWith(r'$$') && _likeTag.hasMatch(name) ? name.substring(1) : name;

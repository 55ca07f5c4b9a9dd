import 'fields.dart';

/// By a row's literals, the writes that were pending when it came. A condition that has seen the row names those.
final pendingIn = Expando<Object>();

extension ResultEvent on Fields {
  /// Fills in [pendingIn] for the new rows of a result.
  void notePending() {
    void note(Object? rows) {
      for (final row in rows is List ? rows.whereType<Fields>() : const <Fields>[]) {
        pendingIn[row] = this['pending'];
        row.values.forEach(note);
      }
    }

    if (this['pending'] != null) note(this['rows']);
  }
}

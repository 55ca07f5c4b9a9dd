// The lab's guests in Dart: see "Guests" in lab/README.md. Each is paused and relaunched now and then.
import 'dart:async';
import 'dart:convert';
import 'dart:io';
import 'dart:math';

import '../lib/levada.dart';
import '../lib/src/client.dart' show tracer;
import '../lib/src/fields.dart';

const patience = Duration(seconds: 60);

// Before one order in so many a guest goes offline, for up to so many orders; and likewise it is relaunched.
const offlineOneIn = 20, longestOffline = 10, relaunchOneIn = 20;

final events = <String>[], problems = <String>[];

Future<void> main() async {
  final stores = Directory.systemTemp.createTempSync('levada-guests-');
  final guests = <Object?, Guest>{};
  await for (final line in stdin.transform(utf8.decoder).transform(const LineSplitter())) {
    final order = jsonDecode(line) as Fields;
    if (order['do'] == 'join') {
      guests[order['guest']] = Guest(order, '${stores.path}/${order['guest']}');
    } else if (guests[order['guest']] case final guest?) {
      guest.take(order);
    } else {
      await Future.wait(guests.values.map((guest) => guest.settle(end: order['do'] == 'end')));
      print(jsonEncode({'events': events, 'problems': problems}));
      events.clear();
      problems.clear();
      if (order['do'] == 'end') break;
    }
  }
  await Future.wait(guests.values.map((guest) => guest.client.close()));
  stores.deleteSync(recursive: true);
}

/// Is [jsonEncode], but leaves a [Json] as it is spelled.
String spell(Object? value) => switch (value) {
  Json() => value.text.replaceAll(RegExp('[\r\n]'), ' '),
  List<Object?>() => '[${value.map(spell).join(',')}]',
  Fields() => '{${value.entries.map((field) => '${jsonEncode(field.key)}:${spell(field.value)}').join(',')}}',
  _ => jsonEncode(value),
};

/// A history has the literals of the query language.
Object? plain(Object? value) => switch (value) {
  {r'$json': final String text} => Json.text(text),
  {r'$array': final List<Object?> items} || final List<Object?> items => items.map(plain).toList(),
  _ => value,
};

/// One open query. The tracer notes where each result belongs in the history, and the stream then gives its rows.
final class Watch {
  final unfilled = <Fields>[];
  late final StreamSubscription<void> subscription;
  var isPartial = true;
}

final class Guest {
  Guest(this.join, this.store) : random = Random(join.count('seed')) {
    work = launch();
  }

  final Fields join;
  final String store;
  final Random random;
  late Future<void> work;
  late Levada client;

  final history = <Fields>[];
  final panes = <Object?, (Fields order, List<Watch>)>{};
  final opening = <Watch>[];
  final watches = <Object?, Watch>{}; // by the core's number

  /// A query's first result comes ahead of the events that led to it, and is recorded where it belongs among them.
  Fields? first;
  var socket = 0, lastWatch = 0, writes = 0, offlineFor = 0;

  Fields record(String kind, Fields fields) {
    history.add({'kind': kind, 'us': DateTime.now().microsecondsSinceEpoch, ...fields});
    return history.last;
  }

  Future<void> launch() async {
    final token = join['token'] as String;
    final claims = jsonDecode(utf8.decode(base64.decode(base64.normalize(token.split('.')[1])))) as Fields;
    watches.clear();
    client = await runZoned(
      zoneValues: {tracer: trace},
      () => Levada.open(
        urls: join.list('nodes'),
        directory: store,
        user: '${claims['sub']}',
        token: () => token,
        onOutcome: report,
      ),
    );
    for (final (order, _) in panes.values.toList()) {
      await open(order);
    }
  }

  void trace(Fields event) {
    switch (event) {
      case {'event': 'frame', 'hello': final String addr}:
        socket++;
        record('dialed', {'addr': addr});
      case {'event': 'frame', 'sent': final String text}:
        record('sent', {'socket': socket, 'message': Json.text(text)});
      case {'event': 'frame', 'received': final String text}:
        record('received', {'socket': socket, 'message': Json.text(text)});
      case {'event': 'frame', 'patch': final String patch}:
        record('received', {'socket': socket, 'patch': patch});
      case {'event': 'result', 'query': final query}:
        if (first case {'step': final int step} when step <= event.count('step')) placeFirst();
        final line = record('unfilled', {'step': event.count('step'), 'write': event.count('last_write')});
        if (watches[query] == null) {
          first = history.removeLast();
          scheduleMicrotask(placeFirst);
        }
        (watches[query] ??= opening.removeAt(0)).unfilled.add(line);
      case {'event': 'status', 'stopped': final Fields error} ||
          {'event': 'status', 'unauthorized': final Fields error}:
        problems.add('${join['guest']}: $error');
    }
  }

  void placeFirst() {
    history.addAll([?first]);
    first = null;
  }

  void report(Outcome outcome) => record('reported', {
    'write': outcome.write,
    ...switch (outcome) {
      Saved() => {'outcome': 'saved'},
      Rejected(:final error) => {'outcome': 'rejected', 'code': error.code},
      Held(:final error) || Unknown(:final error) => {'outcome': 'unknown', 'code': error.code},
    },
  });

  void take(Fields order) => work = work.then((_) async {
    if (random.nextInt(relaunchOneIn) == 0) {
      events.add('was relaunched');
      await client.pause(); // or else the history would lack the frames that came last
      await client.close();
      await launch();
      offlineFor = 0;
    } else if (offlineFor > 0) {
      if (--offlineFor == 0) await client.resume();
    } else if (random.nextInt(offlineOneIn) == 0) {
      events.add('went offline');
      offlineFor = 1 + random.nextInt(longestOffline);
      await client.pause();
    }
    await (order['do'] == 'open' ? open(order) : write(order));
  });

  Future<void> open(Fields order) async {
    await Future.wait([for (final watch in panes[order['pane']]?.$2 ?? <Watch>[]) watch.subscription.cancel()]);
    panes[order['pane']] = (order, [for (final query in order.list<Fields>('queries')) watch(query, order)]);
  }

  Watch watch(Fields query, Fields order) {
    final text = jsonEncode(query), watch = Watch(), number = ++lastWatch;
    final params = {...order.object('params')}..removeWhere((name, _) => !text.contains(jsonEncode({'param': name})));
    record('watched', {'watch': number, 'query': query, 'params': params});
    opening.add(watch);
    watch.subscription = client.watch(Query(text, SyncedRow.new, params: params)).listen((result) {
      final line = watch.unfilled.removeAt(0);
      watch.isPartial = result is PartialResult;
      if (result is RefusedResult) return;
      final rows = [for (final row in result.rows) recorded(query, row.literals)];
      line.addAll({'kind': 'showed', 'watch': number, 'complete': result is CompleteResult, 'rows': rows});
    });
    return watch;
  }

  Fields recorded(Fields query, Fields row) => {
    'values': {
      for (final MapEntry(key: name, :value) in row.entries)
        if (!query.object('related').containsKey(name)) name: plain(value),
    },
    'related': {
      for (final MapEntry(key: name, value: child) in query.object('related').entries)
        name: [for (final related in row.list<Fields>(name)) recorded(child as Fields, related)],
    },
  };

  Future<void> write(Fields order) async {
    record('wrote', {'write': ++writes, 'ops': order['ops'], 'expect_rejected': order['expect_rejected']});
    await client.write([
      for (final op in order.list<Fields>('ops'))
        switch (op) {
          {'insert': final String table} => Op.insert(table, op.object('row')),
          {'update': final String table} => Op.update(table, op.object('row')),
          {'upsert': final String table} => Op.upsert(table, op.object('row')),
          _ => Op.delete(op['delete'] as String, op.object('row')),
        },
    ]);
  }

  bool get isQuiet =>
      client.status.connected &&
      client.status.pendingWrites == 0 &&
      panes.values.every((pane) => pane.$2.every((watch) => !watch.isPartial));

  Future<void> settle({required bool end}) async {
    await work;
    offlineFor = 0;
    if (client.status.paused) await client.resume();
    for (final waited = Stopwatch()..start(); !isQuiet && waited.elapsed < patience;) {
      await Future<void>.delayed(const Duration(milliseconds: 20));
    }
    if (!isQuiet) problems.add('${join['guest']} never got quiet: ${client.status}');
    if (!end) return;
    record('ended', {'stayed': true});
    final lines = history.where((line) => line['kind'] != 'unfilled').map(spell);
    File('${join['folder']}/${join['guest']}.jsonl').writeAsStringSync('${lines.join('\n')}\n');
  }
}

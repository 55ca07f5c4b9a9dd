// The app that e2e/older_apps_test.go keeps open, and launches, through migrations. That file lists its commands.
import 'dart:async';
import 'dart:convert';
import 'dart:io';

import 'package:levada/levada.dart';

import 'schema.dart';

Future<void> main(List<String> args) async {
  final [url, directory, token] = args;
  final devices = <String, Device>{};
  await for (final line in stdin.transform(utf8.decoder).transform(const LineSplitter())) {
    final [verb, name] = line.split(' ');
    if (verb == 'launch') devices[name] = await Device.launch(url, '$directory/$name', token);
    final device = devices[name]!;
    if (verb == 'quit') await device.levada.close();
    final reply = {'state': device.state, 'page': device.pages, 'save': device.save}[verb];
    print('reply: ${await reply?.call()}');
  }
}

final class Device {
  Device(this.levada);

  final Levada levada;
  final edits = <Op>[];
  late QueryResult<FormRow> latest;

  static Future<Device> launch(String url, String directory, String token) async {
    final shown = Completer<String>();
    final device = Device(await Levada.open(urls: [url], directory: directory, user: '1', token: () => shown.future));
    device.levada.watch(Queries.forms()).listen((result) {
      device
        ..latest = result
        ..edits.addAll(result.rows.map(edit));
      if (!shown.isCompleted) shown.complete(token);
    });
    await shown.future;
    return device;
  }

  static Op edit(FormRow row) => FormTable.update(
    id: row.id,
    title: row.title,
    points: row.points,
    budget: Value(row.budget),
    starts: row.starts,
    ratio: Value(row.ratio),
    mood: row.mood,
    hours: row.hours,
    secret: row.secret,
  );

  Future<String> state() async {
    await levada.catchUp();
    final state = switch (latest) {
      CompleteResult() => 'complete',
      PartialResult() => 'partial',
      RefusedResult(:final error) => error.code,
    };
    return '$state ${levada.status.outdated?.code ?? ''}';
  }

  Future<String> pages() async =>
      [...latest.rows, ...await levada.get(Queries.forms(after: latest.rows.last))].map((row) => row.id).join(' ');

  Future<String> save() async {
    const columns = ['title', 'budget', 'starts', 'ratio', 'hours'];
    final ops = [
      ...edits,
      for (final row in latest.rows) edit(row).ifUnchanged(columns, seen: row),
      for (final row in latest.rows) Op.update('form', row.literals),
    ];
    edits.clear();
    return switch (await (await levada.write(ops)).outcome) {
      Saved() => 'saved',
      Rejected(:final error) || Held(:final error) || Unknown(:final error) => '$error',
    };
  }
}

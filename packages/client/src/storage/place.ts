/**
 * Where a client's records are. A user has one store in each app, and in it one database for each `name`. A logout deletes
 * the store. Before there were stores, each name's database stood alone, and nothing said which app it belonged to.
 */
import { attempt } from "../attempt.ts";

interface Place {
  readonly app: string;
  readonly user: string;
  readonly name: string;
}

const PREFIX = "levada ";

/** Without an `app`, it is the name that earlier releases gave the database. */
export const databaseName = ({ app, user, name }: Place) =>
  PREFIX + JSON.stringify(app ? [name, user, app] : [name, user]);

/** Gives nothing for a text that `databaseName` has not made. */
export function placeOf(database: string): Place | undefined {
  const place = attempt(() => {
    const [name, user, app = ""] = JSON.parse(database.slice(PREFIX.length));
    return { app: String(app), user: String(user), name: String(name) };
  });
  return place && databaseName(place) === database ? place : undefined;
}

/** A store is called after its database with no `name`, so an app with neither option finds its data where it always was. */
export function storeOf(database: string): string {
  const place = placeOf(database);
  return place ? databaseName({ ...place, name: "" }) : database;
}

/** The lone database that this one takes over. Apps were kept apart by `name`, so an `app` also stands for that. */
export function formerOf(database: string): string {
  const place = placeOf(database);
  return place ? databaseName({ app: "", user: place.user, name: place.name || place.app }) : database;
}

/** Whether `other` is called as a lone database of the same user would be. */
export function mayBeFormer(other: string, database: string): boolean {
  const place = placeOf(other);
  return !!place?.name && !place.app && place.user === placeOf(database)?.user;
}

-- Silverfold, a photo library: about 14 million rows at scale 1.

CREATE TYPE asset_type AS ENUM ('IMAGE', 'VIDEO');
CREATE TYPE asset_visibility AS ENUM ('timeline', 'archive', 'locked');
CREATE TYPE share_role AS ENUM ('viewer', 'editor');

CREATE TABLE "user" (
  id          uuid PRIMARY KEY,
  email       varchar NOT NULL,
  name        varchar NOT NULL,
  "deletedAt" timestamptz
);

CREATE TABLE user_metadata (
  "userId" uuid,
  key      varchar,
  value    jsonb NOT NULL,
  PRIMARY KEY ("userId", key)
);

CREATE TABLE user_quota (
  "userId"       uuid PRIMARY KEY,
  "sizeInBytes"  bigint,
  "usageInBytes" bigint NOT NULL DEFAULT 0
);

CREATE TABLE partner (
  "sharedById"   uuid,
  "sharedWithId" uuid,
  "inTimeline"   boolean NOT NULL DEFAULT false,
  PRIMARY KEY ("sharedById", "sharedWithId")
);

CREATE TABLE "group" (
  id   uuid PRIMARY KEY,
  name varchar NOT NULL
);

CREATE TABLE group_member (
  "groupId" uuid,
  "userId"  uuid,
  PRIMARY KEY ("groupId", "userId")
);

CREATE TABLE folder (
  id         uuid PRIMARY KEY,
  "ownerId"  uuid NOT NULL,
  "parentId" uuid,
  name       varchar NOT NULL
);

-- Each folder with itself and with every folder below it.
CREATE TABLE folder_closure (
  id_ancestor   uuid,
  id_descendant uuid,
  PRIMARY KEY (id_ancestor, id_descendant)
);

CREATE TABLE folder_share (
  id              uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  "folderId"      uuid NOT NULL,
  "principalType" varchar NOT NULL, -- user or group
  "principalId"   uuid NOT NULL,
  role            share_role NOT NULL
);

CREATE TABLE asset (
  id                 uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  "ownerId"          uuid NOT NULL,
  type               asset_type NOT NULL DEFAULT 'IMAGE',
  visibility         asset_visibility NOT NULL DEFAULT 'timeline',
  "originalFileName" varchar NOT NULL,
  checksum           bytea NOT NULL,
  thumbhash          bytea,
  "isFavorite"       boolean NOT NULL DEFAULT false,
  "fileCreatedAt"    timestamptz NOT NULL,
  "updatedAt"        timestamptz NOT NULL DEFAULT now(),
  "deletedAt"        timestamptz
);

CREATE TABLE asset_exif (
  "assetId"         uuid PRIMARY KEY,
  make              varchar,
  model             varchar,
  "exifImageWidth"  integer,
  "exifImageHeight" integer,
  "fileSizeInByte"  bigint,
  "fNumber"         double precision,
  iso               integer,
  latitude          double precision,
  longitude         double precision,
  city              varchar,
  description       text NOT NULL DEFAULT '',
  rating            integer
);

CREATE TABLE album (
  id                      uuid PRIMARY KEY,
  "ownerId"               uuid NOT NULL,
  "folderId"              uuid,
  "albumName"             varchar NOT NULL,
  "albumThumbnailAssetId" uuid,
  "updatedAt"             timestamptz NOT NULL DEFAULT now(),
  "deletedAt"             timestamptz
);

CREATE TABLE album_asset (
  "albumId"   uuid,
  "assetId"   uuid,
  "createdAt" timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY ("albumId", "assetId")
);

CREATE TABLE album_user (
  "albumId" uuid,
  "userId"  uuid,
  role      share_role NOT NULL DEFAULT 'editor',
  PRIMARY KEY ("albumId", "userId")
);

CREATE TABLE activity (
  id          uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  "albumId"   uuid NOT NULL,
  "assetId"   uuid, -- NULL if it is about the album as a whole
  "userId"    uuid NOT NULL,
  comment     text,
  "isLiked"   boolean NOT NULL DEFAULT false,
  "createdAt" timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE person (
  id          uuid PRIMARY KEY,
  "ownerId"   uuid NOT NULL,
  name        varchar NOT NULL DEFAULT '',
  "birthDate" date,
  "isHidden"  boolean NOT NULL DEFAULT false
);

CREATE TABLE asset_face (
  id             uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  "assetId"      uuid NOT NULL,
  "personId"     uuid,
  "boundingBoxX" integer NOT NULL,
  "boundingBoxY" integer NOT NULL,
  "deletedAt"    timestamptz
);

CREATE TABLE tag (
  id       uuid PRIMARY KEY,
  "userId" uuid NOT NULL,
  value    varchar NOT NULL
);

CREATE TABLE tag_asset (
  "assetId" uuid,
  "tagId"   uuid,
  PRIMARY KEY ("assetId", "tagId")
);

CREATE TABLE notification (
  id          uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  "userId"    uuid NOT NULL,
  title       varchar NOT NULL,
  data        jsonb,
  "readAt"    timestamptz,
  "createdAt" timestamptz NOT NULL DEFAULT now()
);

-- What follows only makes data and traffic. Users are numbered from 0, and their things from 0 for each user u.

CREATE FUNCTION users() RETURNS int IMMUTABLE RETURN 4 * greatest(10, 6000 * :scale)::int;
CREATE FUNCTION clubs() RETURNS int IMMUTABLE RETURN greatest(2, users() / 60);

-- A repeatable draw from [0, 1).
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;
CREATE FUNCTION draw(u int, k int, salt int) RETURNS float8 IMMUTABLE RETURN draw(u * 1000000::bigint + k, salt);

CREATE FUNCTION key(kind text, u int, k int) RETURNS uuid IMMUTABLE
  RETURN overlay(overlay(md5(kind || u::text || '.' || k::text) PLACING '4' FROM 13) PLACING '8' FROM 17)::uuid;
CREATE FUNCTION uid(u int) RETURNS uuid IMMUTABLE RETURN key('user', u, 0);

-- Four users make a household, and its first two are partners. Everyone is in one club. One user in ten publishes to their club,
-- and user 0 is the photographer of the largest.
CREATE FUNCTION relative(u int, k int) RETURNS int IMMUTABLE RETURN u - u % 4 + (u + k) % 4;
CREATE FUNCTION friend(u int, k int) RETURNS int IMMUTABLE RETURN ((u + 11 * k) % users() + users()) % users();
CREATE FUNCTION club_of(u int) RETURNS int IMMUTABLE RETURN CASE WHEN u = 0 THEN 0 ELSE floor(clubs() * power(draw(u, 1), 2.5)) END;
CREATE FUNCTION publishes(u int) RETURNS boolean IMMUTABLE RETURN u % 10 = 0;
CREATE FUNCTION assets(u int) RETURNS int IMMUTABLE
  RETURN CASE WHEN u = 0 THEN 5000 ELSE least(20000, floor(36 / power(1 - draw(u, 2), 0.8))) END;
CREATE FUNCTION busy_user(r float8) RETURNS int IMMUTABLE RETURN floor(users() * power(r, 1.5));

-- Each user has four folders: 0 is the root, 1 is shared with the household, 2 is below 1, and 3 is for the club.
-- Each has five albums: 0 is in folder 1, and the whole household adds to it; 1 is in folder 2; 2 is shared with three friends;
-- 3 is private; 4 is in folder 3. An album holds a run of its owner's photos, which are numbered from the newest.
CREATE FUNCTION album_start(u int, a int) RETURNS int IMMUTABLE RETURN assets(u) * ((a + 1) % 5) / 7;
CREATE FUNCTION album_size(u int, a int) RETURNS int IMMUTABLE
  RETURN CASE WHEN u = 0 AND a = 4 THEN 2000 ELSE 6 + floor(assets(u) * 0.2 * draw(u, a, 3)) END;
CREATE FUNCTION photo_in(u int, a int, r float8) RETURNS uuid IMMUTABLE
  RETURN key('asset', u, album_start(u, a) + floor(album_size(u, a) * r * r)::int);

-- A library covers the five years before 2026.
CREATE FUNCTION past(r float8) RETURNS timestamptz IMMUTABLE RETURN to_timestamp(1767225600 - floor(r * 1826 * 86400));
CREATE FUNCTION taken(u int, k int) RETURNS timestamptz IMMUTABLE RETURN past(power((k + draw(u, k, 4)) / assets(u), 1.5));

CREATE FUNCTION word(r float8) RETURNS text IMMUTABLE
  RETURN ('{summer,family,trip,birthday,beach,lovely,garden,walk,winter,school,wedding,dog,hike,lake,party,snow,match,picnic,
            concert,harbour,sunrise,market,camping,autumn,regatta,graduation,Zürich,fête,京都,❤️}'::text[])[1 + floor(30 * r * r)];
CREATE FUNCTION prose(u int, k int, salt int, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(word(draw(u, k * 16 + j, salt)), ' ') FROM generate_series(1, words) j);
CREATE FUNCTION name_of(r float8) RETURNS text IMMUTABLE
  RETURN ('{Ada,Ben,Chloé,Dev,Elif,Finn,Greta,Hugo,Ines,Jun,Kofi,Lena,Mateo,Noor,Oskar,Priya}'::text[])[1 + floor(16 * r)];
CREATE FUNCTION city_of(r float8) RETURNS text IMMUTABLE
  RETURN ('{Berlin,Lyon,Porto,Leeds,Ghent,Malmö,Turin,Kraków,Graz,Bergen,Split,Cork}'::text[])[1 + floor(12 * r * r)];

-- One of the ten newest photos of a user.
CREATE FUNCTION fresh_photo(u int) RETURNS uuid
  RETURN (SELECT id FROM asset WHERE "ownerId" = uid(u) ORDER BY "fileCreatedAt" DESC OFFSET floor(10 * power(random(), 3)) LIMIT 1);

SET maintenance_work_mem = '1GB';

-- An index for each relation.
CREATE INDEX ON partner ("sharedWithId");
CREATE INDEX ON group_member ("userId");
CREATE INDEX ON folder ("ownerId");
CREATE INDEX ON folder ("parentId");
CREATE INDEX ON folder_closure (id_descendant);
CREATE INDEX ON folder_share ("folderId");
CREATE INDEX ON folder_share ("principalType", "principalId");
CREATE INDEX ON asset ("ownerId");
CREATE INDEX ON album ("ownerId");
CREATE INDEX ON album ("folderId");
CREATE INDEX ON album ("albumThumbnailAssetId");
CREATE INDEX ON album_asset ("albumId");
CREATE INDEX ON album_asset ("assetId");
CREATE INDEX ON album_user ("userId");
CREATE INDEX ON activity ("albumId");
CREATE INDEX ON activity ("assetId");
CREATE INDEX ON activity ("userId");
CREATE INDEX ON person ("ownerId");
CREATE INDEX ON asset_face ("assetId", "personId");
CREATE INDEX ON asset_face ("personId");
CREATE INDEX ON tag_asset ("tagId");
CREATE INDEX ON notification ("userId");

-- Those that the entities declare.
CREATE UNIQUE INDEX ON "user" (email);
CREATE UNIQUE INDEX ON asset ("ownerId", checksum);
CREATE UNIQUE INDEX ON tag ("userId", value);
CREATE INDEX ON asset ("fileCreatedAt");
CREATE INDEX ON asset ("originalFileName");
CREATE INDEX ON asset_exif (city);

VACUUM ANALYZE;

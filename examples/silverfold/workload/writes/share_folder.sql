-- Takes the photographer's folder away from the largest club, or shares it again.
WITH removed AS (
  DELETE FROM folder_share WHERE "folderId" = key('folder', 0, 3) RETURNING 1
)
INSERT INTO folder_share ("folderId", "principalType", "principalId", role)
SELECT key('folder', 0, 3), 'group', key('club', 0, 0), 'viewer' WHERE NOT EXISTS (SELECT FROM removed);

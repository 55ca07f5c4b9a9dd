// Describes the tables and relations of a Drizzle schema, for drizzle.go. It runs with the app's own drizzle-orm.
// oxlint-disable-next-line no-unused-vars -- declarations.go appends the call
function describe(exported) {
  const orm = require("drizzle-orm");
  const { PgTable, getTableConfig } = require("drizzle-orm/pg-core");
  const fieldOf = (column) => Object.entries(orm.getTableColumns(column.table)).find(([, c]) => c === column)[0];
  const exportOf = (table) => Object.keys(exported).find((name) => exported[name] === table);
  // Drizzle 1.0 declares relations in another way, and lacks this function.
  const config = orm.extractTablesRelationalConfig?.(exported, orm.createTableRelationsHelpers);

  function relation([name, declared]) {
    const { fields, references } = orm.normalizeRelation(config.tables, config.tableNamesMap, declared);
    return {
      name,
      target: exportOf(declared.referencedTable),
      fields: fields.map(fieldOf),
      targetFields: references.map(fieldOf),
      one: orm.is(declared, orm.One),
    };
  }

  const tables = Object.entries(exported).filter(([, value]) => orm.is(value, PgTable));
  return tables.map(([name, table]) => {
    const { schema = "public", name: sqlName } = getTableConfig(table);
    const columns = Object.entries(orm.getTableColumns(table));
    return {
      export: name,
      sqlName: schema === "public" ? sqlName : `${schema}.${sqlName}`,
      columns: columns.map(([field, column]) => ({ field, sqlName: column.name, implicit: column.keyAsName })),
      relations: Object.entries(config?.tables[name]?.relations ?? {}).map(relation),
    };
  });
}

import { LevadaProvider, useClient, useQuery, useStatus } from "@levada/react";
import { useState } from "react";
import { FlatList, Switch, Text, TextInput, View } from "react-native";
import { createAppClient } from "./levada.ts";
import { queries } from "./queries.ts";

export default function App() {
  return (
    <LevadaProvider user="1" create={createAppClient}>
      <Todos />
    </LevadaProvider>
  );
}

function Todos() {
  const client = useClient();
  const { data: todos } = useQuery(queries.newest);
  const { connection, pendingWrites } = useStatus();
  const [title, setTitle] = useState("");

  function add() {
    if (title.trim()) client.insert("todo", { person_id: BigInt(client.user), title: title.trim() });
    setTitle("");
  }

  return (
    <View style={{ flex: 1, gap: 16, padding: 24, paddingTop: 64 }}>
      <TextInput placeholder="Add a todo" value={title} onChangeText={setTitle} onSubmitEditing={add} maxLength={60} />
      <FlatList
        data={todos}
        keyExtractor={({ id }) => String(id)}
        renderItem={({ item: { id, title, done } }) => (
          <View style={{ flexDirection: "row", alignItems: "center", gap: 12, paddingVertical: 8 }}>
            <Switch
              aria-label={title}
              value={done}
              onValueChange={(done) => void client.update("todo", { id, done })}
            />
            <Text>{title}</Text>
          </View>
        )}
      />
      <Text>
        {connection}, {pendingWrites} unsaved
      </Text>
    </View>
  );
}

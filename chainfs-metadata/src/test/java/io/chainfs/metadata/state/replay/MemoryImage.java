package io.chainfs.metadata.state.replay;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.state.MetadataState;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Copies every field that a state machine keeps in memory. Reflection includes a new index without
 * a change of this class.
 */
final class MemoryImage {
  /** Caches, whose content depends on the reads and changes no result. */
  private static final Set<String> CACHES =
      Set.of("RecordStore.cache", "RecordStore.writeCount", "EventLog.cache", "NodeTable.copy");

  private final Map<String, Object> values = new TreeMap<>();
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  private MemoryImage() {}

  /** Returns the values by the path of their field. */
  static Map<String, Object> captureFields(MetadataState state) {
    MemoryImage image = new MemoryImage();
    image.addValue("state", state);
    return image.values;
  }

  /** An empty collection and a zero equal an absent value. */
  private void addValue(String path, Object value) {
    if (value instanceof Map<?, ?> map) {
      map.forEach((key, element) -> addValue(path + "[" + key + "]", element));
    } else if (value instanceof Set<?> set) {
      set.forEach(element -> values.put(path + "{" + element + "}", true));
    } else if (value instanceof Collection<?> collection) {
      List<?> elements = List.copyOf(collection);
      for (int index = 0; index < elements.size(); index++) {
        addValue(path + "#" + index, elements.get(index));
      }
    } else if (value instanceof MessageLite.Builder builder) {
      values.put(path, builder.build());
    } else if (value instanceof MessageLite
        || value instanceof String
        || value instanceof Boolean
        || value instanceof Enum<?>
        || (value instanceof Number number && number.longValue() != 0)) {
      values.put(path, value);
    } else if (value != null && isStateClass(value.getClass())) {
      if (value.getClass().isRecord() || visited.add(value)) {
        addFields(path, value);
      }
    }
  }

  private static boolean isStateClass(Class<?> type) {
    return type.getName().startsWith(MetadataState.class.getPackageName()) && !type.isHidden();
  }

  private void addFields(String path, Object owner) {
    for (Field field : owner.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())
          && !CACHES.contains(owner.getClass().getSimpleName() + "." + field.getName())) {
        field.setAccessible(true);
        try {
          addValue(path + "." + field.getName(), field.get(owner));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException(e);
        }
      }
    }
  }
}

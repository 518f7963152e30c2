package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.database.ReplayableTree;

class SnapshotReplayTest {
    static {
        // Later tests in this JVM share the classes of ZooKeeper that this one loads.
        ZooKeeperProperties.setSystemProperties();
    }

    private record Transaction(TxnHeader header, Record body) {}

    @Test
    void replayOverSnapshotTakenUnderWritesRestoresEveryEntry() throws IOException {
        for (int seed = 0; seed < 500; seed++) {
            ChangingTree expected = new ChangingTree(new Random(seed));
            DataTree actual = new ReplayableTree();

            expected.copyUnderWrites(actual);

            assertThat(describeEntries(actual, "")).as("seed %d", seed).isEqualTo(describeEntries(expected, ""));
            assertThat(actual.getTreeDigest()).as("seed %d", seed).isEqualTo(expected.getTreeDigest());
        }
    }

    static Map<String, String> describeEntries(DataTree tree, String path) {
        DataNode node = requireNonNull(tree.getNode(path));
        Map<String, String> entries = new TreeMap<>(Map.of(path, Arrays.toString(node.getData()) + node.stat));
        node.getChildren().forEach(child -> entries.putAll(describeEntries(tree, path + "/" + child)));
        return entries;
    }

    /** Applies random transactions between the entries that it serializes. */
    private static final class ChangingTree extends DataTree {
        private final Random random;
        private final List<Transaction> transactions = new ArrayList<>();

        ChangingTree(Random random) {
            this.random = random;
        }

        void copyUnderWrites(DataTree destination) throws IOException {
            // As in every store, one entry is permanent. It keeps the ID of the only ACL from changing.
            changeEntry(requireNonNull(getNode("")), ZooKeeperStore.BARRIER_PATH);
            changeEntries(100);
            transactions.clear();
            ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
            serialize(BinaryOutputArchive.getArchive(snapshot), "tree");
            destination.deserialize(
                    BinaryInputArchive.getArchive(new ByteArrayInputStream(snapshot.toByteArray())), "tree");
            transactions.forEach(transaction -> destination.processTxn(transaction.header(), transaction.body()));
        }

        @Override
        public void serializeNodeData(OutputArchive archive, String path, DataNode node) throws IOException {
            super.serializeNodeData(archive, path, node);
            changeEntries(random.nextInt(30));
        }

        private void changeEntries(int attemptCount) {
            for (int attempt = 0; attempt < attemptCount; attempt++) {
                StringBuilder parentPath = new StringBuilder();
                random.ints(random.nextInt(3), 0, 2)
                        .forEach(name -> parentPath.append('/').append(name));
                DataNode parent = getNode(parentPath.toString());
                if (parent != null) {
                    changeEntry(parent, parentPath + "/" + random.nextInt(2));
                }
            }
        }

        private void changeEntry(DataNode parent, String path) {
            DataNode node = getNode(path);
            byte[] data = Ints.toByteArray(random.nextInt());
            if (node == null) {
                applyTransaction(
                        OpCode.create,
                        new CreateTxn(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, false, parent.stat.getCversion() + 1));
            } else if (node.getChildren().isEmpty() && random.nextInt(4) > 0) {
                applyTransaction(OpCode.delete, new DeleteTxn(path));
            } else {
                applyTransaction(OpCode.setData, new SetDataTxn(path, data, node.stat.getVersion() + 1));
            }
        }

        private void applyTransaction(int type, Record body) {
            long zxid = lastProcessedZxid + 1;
            TxnHeader header = new TxnHeader(1, 0, zxid, zxid, type);
            transactions.add(new Transaction(header, body));
            processTxn(header, body);
        }
    }
}

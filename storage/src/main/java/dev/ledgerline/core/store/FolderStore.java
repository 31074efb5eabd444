package dev.ledgerline.core.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One folder of another store, which checks the joined names. */
final class FolderStore implements Store {
    private final Store parent;
    private final String folder;
    private final String prefix;

    FolderStore(Store parent, String folder) {
        this.parent = parent;
        this.folder = folder;
        this.prefix = folder + "/";
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        return parent.create(prefix + name, content);
    }

    @Override
    public void put(String name, ByteBuffer content) {
        parent.put(prefix + name, content);
    }

    @Override
    public Upload upload(String name) {
        return parent.upload(prefix + name);
    }

    @Override
    public byte @Nullable [] read(String name) {
        try {
            return parent.read(prefix + name);
        } catch (CorruptException damage) {
            throw damage.renamed(name);
        }
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        try {
            parent.read(prefix + name, offset, into, at, length);
        } catch (CorruptException damage) {
            throw damage.renamed(name);
        }
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        try {
            return parent.stream(prefix + name, range, sink);
        } catch (CorruptException damage) {
            throw damage.renamed(name);
        }
    }

    @Override
    public boolean isRemote() {
        return parent.isRemote();
    }

    @Override
    public boolean isThrottled() {
        return parent.isThrottled();
    }

    @Override
    public long size(String name) {
        return parent.size(prefix + name);
    }

    @Override
    public void makeDurable(String name) {
        parent.makeDurable(prefix + name);
    }

    @Override
    public void distrust(String name) {
        parent.distrust(prefix + name);
    }

    @Override
    public List<String> list(String namePrefix, String startAfter, int limit) {
        return parent.list(prefix + namePrefix, startAfter.isEmpty() ? "" : prefix + startAfter, limit).stream()
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public @Nullable List<Dated> listDated(String namePrefix, String startAfter, int limit) {
        List<Dated> listed =
                parent.listDated(prefix + namePrefix, startAfter.isEmpty() ? "" : prefix + startAfter, limit);
        return listed == null
                ? null
                : listed.stream()
                        .map(object -> object.renamed(object.name().substring(prefix.length())))
                        .toList();
    }

    @Override
    public List<String> folders(String namePrefix) {
        return parent.folders(prefix + namePrefix);
    }

    @Override
    public List<String> foldersAfter(String namePrefix, String startAfter, int limit) {
        return parent.foldersAfter(prefix + namePrefix, startAfter, limit);
    }

    @Override
    public boolean delete(List<String> names) {
        return parent.delete(names.stream().map(name -> prefix + name).toList());
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        return parent.prepareDelete(objects.stream()
                .map(object -> object.renamed(prefix + object.name()))
                .toList());
    }

    @Override
    public @Nullable Dated find(String name) {
        Dated found = parent.find(prefix + name);
        return found == null ? null : found.renamed(name);
    }

    @Override
    public OptionalLong clockMillis(String inner) {
        return parent.clockMillis(prefix + inner);
    }

    @Override
    public Store under(String inner) {
        return parent.under(prefix + inner);
    }

    @Override
    public OptionalLong storedMillis(String name) {
        return parent.storedMillis(prefix + name);
    }

    @Override
    public List<String> listHidden(String start) {
        return parent.listHidden(prefix + start).stream()
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public List<String> hiddenAmong(List<String> absent) {
        return parent.hiddenAmong(absent.stream().map(name -> prefix + name).toList()).stream()
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public String location() {
        return parent.location() + "/" + folder;
    }

    @Override
    public Copy copyFrom(String source, Dated original, String name, boolean mayExist) {
        return parent.copyFrom(source, original, prefix + name, mayExist);
    }

    @Override
    public void putFile(String name, Path source) {
        parent.putFile(prefix + name, source);
    }

    @Override
    public void getFile(String name, long likelyBytes, Path target) {
        parent.getFile(prefix + name, likelyBytes, target);
    }

    @Override
    public Duration deletesExpireAfter() {
        return parent.deletesExpireAfter();
    }

    @Override
    public Duration deletesRepeatWithin() {
        return parent.deletesRepeatWithin();
    }

    @Override
    public @Nullable String fileIdentity(String name) {
        return parent.fileIdentity(prefix + name);
    }

    @Override
    public boolean canFill() {
        return parent.canFill();
    }

    @Override
    public boolean keepsVersions() {
        return parent.keepsVersions();
    }
}
